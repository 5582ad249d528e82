# Three seeds that stood still, and checks that had stopped biting

[Leaving](../letting-a-member-leave.md) ended with three mixed seeds that made no progress, and [its second reading](reading-the-leave.md) with three weak invariants and a lie that nobody told.

## The seeds

All three are of 43a31c22b, with `--resizes --mixed`. None had a wrong answer. In each, one honest node had amnesia and fewer than a quorum of honest members remembered their votes, so P8 promised nothing.
The simulator then lets the liars pause, and demands that the node rejoin. Each seed passes on that commit with its own fix.

| Seed | Cause | Fix |
|---|---|---|
| 700546 | The product's. A lock from before a leave counts only at a replica that is up to date, and a peer that has stated an unknown recovery does not help it to be so. The liar had made one up just after the leave. Nobody asked it again, as no request waited, so its word stood after it had stopped lying. One honest node refused the lock for ever. | A replica asks again whenever a member's last word on recoveries is ahead of its own. It had done so only while it caught up or rejoined. |
| 700555 | The simulator's. A liar withheld its ATTEST for a new seat, so it alone had the certificate, and it was hiding resizes. Its replica ended in the midst of that turn, as it should. But the simulator kept the new roster from the node, and went on giving turns to the half-changed replica, which said that it voted and never did. | That node starts again, without the roster. |
| 700566 | The simulator's. Progress was found to be owed by four honest voters of six. A leave that was under way then took one of them, and the quorum of five is four too. | Where those that stay lack such a quorum, the leave must still be enacted in time, and progress is judged anew after it. Every other run is judged as before. |

A model that had not written the last of these fixes read it against P8, and found it exact.

The earlier guess was that the first two had one cause. They had only the symptom in common.

For 700546 the other option was to restart the liars' nodes when they pause, which wipes their old words. That would also have hidden 700555, and any bug that a restart cures.
`VacatedSeatTest#aMemberThatTakesBackARecoveryHelpsToFinishWhatTheLeaveInterrupted` fails without the fix, which is the planted bug `leaves-made-up-recovery-stands`. Its first form passed with the bug, since a peer that is down still counts with its last word. It takes a lost disk.

## The three invariants

`P5_NO_ACKNOWLEDGEMENT_WITHOUT_QUORUM`, `LOST_RIGHTS_STAY_LOST` and `NOTHING_IS_DROPPED_EARLY` ask whether some honest members and the liars are a quorum. They took any generation so far, and after six of ten have left, the liars alone are a quorum of the founders.

| From which generation on | Verdict |
|---|---|
| The oldest that any honest node is in at the time, as the reading proposed | No. One node that is down, or has lost its roster, would make the checks empty again. |
| **The oldest in whose views an honest member has voted since then** | Chosen. Honest members also count only in the generations in which they have a seat. |

`leaves-old-rights-after-many` lets a leader name an old governance height once six members have left. Its story asserts only that the lie was told. With the old checks it passes, and with the new ones `LOST_RIGHTS_STAY_LOST` fails.
The other two invariants share the function and its unit test, and have no planted bug of their own.

## Leavers that vouch

With `LEAVERS_VOUCH_FOR_A_BASE`, a lying leader and the leavers call the certified head a lock of the view before, and the leader proposes a rival of what is locked above it. Every seed with leaves has this lie.
With the inspector's check taken out (`leaves-leaver-vouches`), an honest member prepares the rival of a committed batch, and `LOCKS_SURVIVE_VIEW_CHANGES` fails.

Two forms of the lie did no harm even then, and would have looked like coverage.

- A single false `NewView` comes while the restarted nodes are not yet up to date, so they ignore it and take the true one. The liar must withhold that, and repeat its own when asked.
- The usual rival has the governance height of the batch that it replaces, which replicas no longer take after the restart. It needs the present one.

In `seats.pml`, f + 1 voices may now name a base that was never prepared. `leaver-vouches` counts the leaver there and nowhere else, and forks the log.
