# Positions that last

**Problem.** Four faults on real processes had one cause: positions were ordinary messages of one pair of keys.

- An app that got new keys started at the end, and skipped all 10 waiting records with no error.
- A group that waited on a quiet topic for 31 days lost its offset, and skipped the next record.
- A commit of one partition cost 503 bytes alone, and 11,700 in a group of 1,000 partitions.
- While one app had filled its member's share, another app's group read nothing for 60 s, because joining takes a write.

## Whose they are

None of these was timed.

| Option | Why not |
|---|---|
| Keep a row for each key, and have nodes find the last write of any key of the name. | Revoking a key removes its row, which is just when it is needed. And two keys would have no common compare-and-set, so two gateways could both hold the claim. |
| A new key scans the partition backwards. | A new app would scan 30 days of its member's commits to find nothing. It has no compare-and-set either. |
| A second credential for registers, derived from the name. | It leaks with the first, and cannot be replaced. |
| **An ID whose row belongs to the name.** | Chosen. Fencing, the proof of the last write and the proof of its expiry all work as before, and rows do not pile up with keys. |

It is marked by the expiry 1, which no earlier batch could hold, so no layout changed. Two keys' slices for one number are rivals in one queue, as two processes' are.
A thief can leave the row at the highest session, so the next key goes on in that session instead of above it.

**A wrong guess:** that only the sequence table used a row's key. The journal hashes it to check which app a packed slice names. The first app of a node then failed that check, and all
four nodes called the batch damaged. Tests with other apps passed. `PackingTest` now has the case.

The producers' runs in the claim name publisher IDs of the old keys, about which new keys can ask nothing. They are dropped and doubted, as after a recovery. Going on in silence could log a retry twice.

Old positions have no index by name, so a client scans its member's registers once, up to the first app-wide write. In a new exchange that is one message of each partition.

## Which positions a revoked key touched

A field that names who moved a position would be the thief's own word. So whoever takes a table over adds the writer's key, from the proof, to every position in it, and only a save by the present key clears that.
Stopping the reader was not taken: every routine change of keys ends with a revocation, and would then halt its consumers. A listener can still choose to.

## What a Kafka consumer is told

At first the gateway only logged the warning, so a consumer with Kafka's default, `auto.offset.reset=latest`, skipped records and its app saw nothing. Kafka's answer has room for an offset or an error.

| Option | Why not |
|---|---|
| An error in every doubt | A group that has lost its offsets looks like a new one. So every new group would stop after a routine change of keys. |
| The start in every doubt | After a routine change of keys, a group with a good offset would read 30 days again. |
| No offset, or one out of range | Both end in `auto.offset.reset`, which skips. |
| No offset, and refuse the question about the end that follows | That question names no group, so it would be a guess. |
| An error once | If that answer is lost, the retry skips in silence. |
| **An error for a doubted offset, and the start for a missing one** | Chosen. Tools that ask for all of a group's offsets still see them. |

The price is that a new group starts at the start for 30 days after a loss. Without that limit, one change of keys would end `latest` for good. A group that stays away for those 30 days as well gets what Kafka gives for an expired offset.

## What a commit writes

| Option | Why not |
|---|---|
| A register for each partition | A row each, for ever. |
| Each write points to the one before, with a snapshot now and then. | Up to 2,600 fetches in turn for a table of 1 MiB. |
| All that differs from one snapshot | Commits that go round 1,000 partitions cost about the square root of the table each. |
| Commits in a brief topic, snapshots in a lasting one | A gateway that stays down loses confirmed commits. |
| **Layers that merge by size** | Chosen. In `TableLayersTest` a commit in a group of 1,000 partitions takes under 1.5 times the bytes of one alone, and under 4 times if commits go round. A reader fetches fewer than 10 writes. |

A commit that changes nothing only asks a quorum. Whoever uses a table writes it whole 32 times in each retention.
Idle groups used to be dropped after 30 days. They now stay until the room is needed, which skips nothing and costs at most 1 MiB a day for each table.

## Their room

| Option | Why not |
|---|---|
| No limit | A liar fills the disks through its registers. |
| A fixed eighth of the share, apart from it | 30 busy consumers fill 9 GiB, and old commits could exceed it at the upgrade. |
| **Up to half of the share, and a sixteenth beyond a full one** | Chosen. |

The reserve lets a member hold a sixteenth more than before. If all do so while two lie at their worst, that is over the stated disk, and the nodes' own guard against a full disk is what holds.

## A cap for each app

One app's debug topic filled its member's share, and another app's payments timed out. A member had no remedy of its own. Only the last option was built.

| Option | Why not |
|---|---|
| A rate that adds up to the cap over the retention | It exists, and forbids every burst. |
| Stop an app once its member's total reaches some level. | It needs no state, but a small app is then stopped by a large one's bytes. |
| An exact sum for each app under each mark | 24 bytes of memory for each small slice under an invented name: about 3.5 GB for a share of 73 GiB. |
| **Charge each completed mebibyte of a partition to the app that completes it.** | Chosen. It follows from the batches alone, so it survives restarts, and takes at most one sum for each MiB. |

With 10 MiB spread over 200 partitions, `SharesTest` holds the count to between 8 and 12 MiB. A summary from level 1 has no such sums, so nodes may differ, and only homes enforce the cap.
