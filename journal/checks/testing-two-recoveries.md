# Trying to break the fixes of recoveries and governance

A model that had not written these fixes read them, and ran four members as real processes, at 17dabbfb3 unless another commit is named. No run had seven members or a lying node.

## The fixes

| Commit and IDs | What was done | Outcome |
|---|---|---|
| 981ad6b39, KB-6 | Two recoveries, with a change of an authority key between them. | It broke: CORE-801. |
| 981ad6b39, KB-17 | A rebuilt node met a stale member and one that had forgotten the recovery. | It is fixed only in part: CORE-802. |
| 981ad6b39, KB-7 and KB-19 | An empty node with the founding roster joined after two changes of keys around a recovery, while a subscriber ran. | Right. A rival plan, and one with f or fewer keys in use, were not tried. |
| 981ad6b39, CORE-202, NEW-SIM-3, NEW-CORE-3 and locks above damage | Only read. | Nothing was seen. |
| 4619ce7f8, KB-4 | One byte of a history file was spoilt, at 39 places in turn. One such recovery was carried through and audited. | Nothing crashed. All 21 places in batches that another member held lost nothing, and neither did 4 beyond the block. The 14 in the table of lengths, the unshared batches or the certificate gave a `LOSS`, as the journal says. |
| 4619ce7f8, NEW-CORE-91 | Only read. | See the leads. |
| ff891ce89, KB-10 | A group was added after a replacement had been given up. | It broke: CORE-803. |
| ff891ce89, CORE-207 | A group of subscribers first saved under a retention limit of 7 days. | Right. The commit's other fixes were only read. |
| efab05d7a, KB-12 | A subscriber's home held a lost branch and knew it, in the control of CORE-801. | It served nothing. CORE-205 was only read. |
| 5469b533e, 0b5d1ef66, 0ee5b5a22 (SAFE-201) | Only read. | Nothing was seen. |

## The argument of NEW-CORE-90 holds

A later survey overwrites only the stated number. All else that the earlier one left either makes the node more careful, or is set again by the later one. So the node does nothing that it could not have done had the earlier survey been lost.
An honest member's number falls only if it loses its disk, and both users of `isAhead` that safety rests on also demand that the member remembers its votes. The later `isConfirmed` does not demand that, which is part of CORE-802.

## Runs

- Two first runs failed in the harness, which waited for `/ready` while a member was off. A third found CORE-801 by hand.
- CORE-801 with the supplied batches: the stale member was stuck, and fed nothing. Its control passed.
- CORE-801 without them: one run failed on a port that was taken, and then it showed twice. The first control fed and showed nothing, but failed because the node's log lacked its notice after 10 s, on a crowded machine. The script now waits until the node has learned of the recovery, and the control passed.
- CORE-802 and CORE-803 each showed twice, and each control passed once.
- A rerun of CORE-801 on fac075dce was stopped when the full CI began.
- CORE-804, a sibling that fac075dce misses, showed once there. Its control was cut off after 100 s, before its verdict.

## Second checks

| What | Verdict |
|---|---|
| `SignedRecoveryTest#ifSomeOfTheKeysAreRetired…` | The old one demanded what KB-7 forbids. The new one is as strict: three peers do not vouch for the roster, and a fourth does. |
| `LostBranchTest#liarsCannotPassItOff…` | The old one demanded the refusal that was the bug. The new one is stricter. |
| `ForgottenLostTopicTest` | Only the way to a fed node has changed, so it is as strict. Its class comment still says two liars. |
| `LostDecisionsTest`, and the planted bugs `recovery-on-peers-word` and `lock-before-surveys` | They only follow the code. They were read and not run. |
| `CoreWallTest` | It is no fault test. Its limit was eased, and the journal says so. |
| f0396dc5c, NEW-PROGRESS-22 | By its page the seed no longer showed the bug, so it had to go. **The story is narrower.** It shows the second way, and the first, in `RequestTimers.isStuck`, has no test now. |
| KB-5 | The argument holds. Both histories are within f, and leave the same folder. |
| NEW-CORE-61 | The argument holds, given that one honest member must be able to end the wait. |
| KB-11 | **It holds only for an epoch's two meanings.** A credential names its member by the seat's number. If its signature covered the member's name, no one receipt could bear either name. That changes a format, and was not weighed. `LostChangeTest` checks no receipt, so no fix could make it pass. |
| Lines added to the guides | "A liar or a stale member can then feed what the earlier recovery gave up to empty nodes and to subscribers" is a caveat in place of a fix. "A node that starts catches up only once five run" is a cost. |

## Leads, only read

- `Peer.governanceHeight` is a maximum, and `Peer.head` is set from the first survey. A false height in them seems to outlast its liar, as in NEW-CORE-91. `confirmNoneLacking` needs q peers with true ones.
- A client or an audit that is confined to one member now follows a plan that only retired keys have signed. Before 981ad6b39 it took more than f keys in use.
- In the runs that gave a `LOSS`, a journal file in the same folder still held an intact copy of each message's text.
- Where only the last block's certificate has rotted, the node's lock could prove its intact batches.
