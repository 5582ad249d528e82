# KB-15: a freeze or a return of two members held messages for up to 16.5 s

**Found by** [runs on separate machines](../waves-on-separate-machines.md#frozen-members), whose hosts were busy.

**Cause.** With two members frozen, every quorum needs all five others. In both long waits one of those had lost much of its processor time to the host.
In the wait of 9.6 s that node also served its share of the returning members' catch-up. Why leaders changed twice as often as needed with 42,000 partitions is not known.

**As a story.** `bare-quorum` has 25,000 messages a second. One member's cores run at half speed, and two others freeze for 7 s.

| Trouble | Slowest message |
|---|---|
| The slow member alone | 1.3 s |
| The freeze alone | 1.3 s |
| Both | 10.5 s, and 8.4 s with seed 2 |

During the freeze the five acknowledged 84% of what was offered, which would explain little more than a second. But the median was 0.5 s, and the slowest messages were all of one publisher. One slice waited 7 s for its COMMITs, and another 6.7 s to be admitted.
The slow node spent 0.29 of a core on the returning members' reads.

**An attempt that failed.** A node stepped down only while a quorum of others was alive and said that it was fit. It stepped down all the same, 0.4 s into the freeze, and the slowest message took 10.4 s.
A returning node could also fetch nothing from the peer for which a bare quorum waits. That has not been tried.

**Test.** `StarvedNodesTest#noMessageWaitsLongWhileTwoMembersFreezeAndAThirdIsSlow` allows 5 s.

**Fix.** The slowest message of the story fell from 10.9 to 6.0 s with [new turns, credits and hedges](../turns-credits-and-first-messages.md), to 5.4 s with [fixed shares](../fixed-shares-for-recovery.md), and under 5 s with the changes that came beside those.
What is left builds up during the freeze, while the five carry less than is offered. The runs on separate machines were not repeated.

**It has returned.** On 6c684538e the test's seed takes 5,193 ms. Seeds 1 to 14 then ran once on each of three commits.

| Commit | Mean of the slowest message | Range | Seeds over 5 s |
|---|---|---|---|
| 0f2f60535 | 4.5 s | 2.7 to 6.5 | 5 |
| 4ddbb000e, which has level 5 | 4.8 s | 2.7 to 8.2 | 6 |
| 6c684538e, which also has the fix of [KN-40](bug-kn-40.md) | 4.9 s | 2.8 to 8.2 | 7 |

So the release passed by its seed, and the bug was never gone. The means differ by less than their standard error of about 0.45 s, so a small cost of KN-40's fix is neither shown nor ruled out. The test is unchanged, and fails.
