# Proofs that outlast their keys

## The problem

After two routine changes of node keys among four members, three of six saved files were no longer conclusive. `tally anchor` refused exports, and any receipt whose message had expired,
since a node keeps only the peaks of a trimmed history. Banks keep records for years and rotate keys yearly.

## The idea

A file is weak only because it might have been made after its keys were stolen. So prove that it existed before they were retired: log its hash, and judge it by the roster of that epoch.
The verifier decides that, and not the tool. A thief can log the hash of a forgery too, but only in today's epoch, under which the forgery is not conclusive.

## Where the hash goes

| Option | Why it lost or won |
|---|---|
| A message in a topic, with an ordinary receipt as the stamp. | This was the first design. It needs a topic and a right to publish, and a chain of stamps once those expire. Worse, it is unsound with several groups. A change of one group's keys forces no checkpoint in another, and voters accept an old governance height. So a lying leader could stamp a forgery there with an old epoch. |
| A quorum's signed standings over the hash, which nodes already give. | The epoch is exact, and nothing is logged. But the stamp itself weakens, so whoever misses two changes has lost the archive. |
| **A record in the governance log.** | It won. A batch there has exactly the epoch that the log leads to. The log is never trimmed, so the stamp can be tied to the present keys at any later time. |

A file therefore has one stamp for life, and no chain. Later runs only replace that stamp's anchor, and log nothing. The record changes no state, so it needs no new level, and nodes of the
previous release log it as they do any record without effect. It counts against the app's share of that log.

## Where the proof goes

It goes in front of the file. A file beside it would leave the original untouched, but could be forgotten when one receipt of thousands is handed over, and neither verifier's `check(bytes)` would see it.
The cost is that a large export is copied at each renewal that changes anything. A receipt's message key is left out of the hash, so that `tally open` still works on a renewed receipt years later.

A node adds an anchor only to a certificate that no longer stands alone. Relying on that would have left a file weak after the very next change, although it had just been renewed. So the tool asks for the latest checkpoint itself.

## What is tested

`RenewalVectors` has a forgery that is stamped today, one with a forged stamp, one under a true stamp, a forged stamp under a true anchor, and a stamp in a topic. Both verifiers must agree on each.
`RosterChangesTest` gives `tally anchor` a receipt made with five stolen keys, bare and with a forged stamp. `DisputeGuideTest` anchors once, changes three of four keys, lets the messages expire, and anchors again.
