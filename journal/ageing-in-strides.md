# Ageing in strides

**The problem.** A record's age was the difference of two checkpoints' times, so it was only as good as a quorum's clocks. Five clocks were two days behind in a new partition, and a message with a day's retention went within three minutes of their correction.
With all clocks leaping 40 s, a message with a retention of 20 s went after 4.4 s, and after 1.5 s if the nodes restarted.

**Options.**

| Option | Outcome |
|---|---|
| A node whose wall clock leaps withholds its votes until an operator confirms it. | Not built. A suspended machine or a corrected clock would stop publishing (P8), and a leap across a restart is not seen. |
| Each voter refuses a trim until the retention has passed on its monotonic clock. | Not built. It needs a stored history of each node's uptime. Voters would disagree, and with five honest members one corrected clock would veto every checkpoint that trims. |
| One witness for all partitions, in the governance log. | Not built. That log is kept for ever, and every client replays it. |
| Count only the time that a partition's own checkpoints witness. | Chosen. It stays a function of the chain, so it needs no veto, no operator and no new stored field, and it survives restarts and lost disks. |

[protocol.md](../docs/reference/protocol.md#retention) has the rule. A late checkpoint counts for a whole stride, since lying leaders could otherwise stop records from ageing by being late each time.
One that is over 10 minutes late counts for nothing, so thirty leaps of a day each cut nothing short.

**What it costs.** Data is kept a 64th longer. An idle partition that holds records makes up to 64 further checkpoints in a retention, which is two a day by default. A busy one makes none.
After an outage, a partition keeps its records as much longer, which takes no more room than running would have. A shortened retention does not count the idle time since the last checkpoint.

**What no rule can do.** Clocks that all run fast are time, as far as the exchange can know. And an outage cannot count as age if a leap across a restart must not: the nodes see the same in both.
Two tests in `MassExpiryTest` let a month pass in one leap, and now pass it in strides.

**What failed.** The first version had no least stride, so that not even a retention of 20 s could be cut short. But honest clocks that are 4 s apart hold a checkpoint up for over 20 s, which then counted for 3.
A busy topic with a retention of 10 s had trimmed 0 to 20 of 180 messages after three minutes (`ClocksSecondsApartTest`). So a stride is at least 2 minutes. To keep every record that much longer would multiply a retention of seconds,
so one of under 16 minutes is guarded only against larger leaps. That version also made a deleted topic's records wait, 9 s in place of 6, and they are now exempt.

**Each mark's longest step.** That least stride left a loss: a leap of 40 s still dropped a message with a retention of 20 s at once. The fault was that the spare time was a constant, which had to cover the worst gap that might count.
Each mark now remembers the longest step between two batches that it has seen, and a step counts for no more than that or a 16th of the retention. So the spare time is what the steps really were: 2.5 s in a busy partition with a retention of 40 s, and 6 to 15 s while its clocks are 25 s apart.
An idle partition with a brief retention makes a checkpoint every eighth of it, and keeps its records an eighth longer. A summary grows by 8 bytes a mark.

| Other option | Why not |
|---|---|
| No constant spare time at all, so that a mark's first gap counts for nothing | Built first. Each mark was put off to the very time of the next, and was thinned out with it, so a busy partition never trimmed. |
| The longest gap between checkpoints, in place of the longest step | With one clock 25 s ahead the gaps were 26 s and the steps 6, and `ClocksSecondsApartTest` had trimmed 18 messages where it demands 30. |
| A spare time of 2 minutes for every retention | It makes 40 s four times as long, on every disk and at all times. |
| Allow for a lying leader at every retention | Voters must take a time that is 30 s off either way (P8), so a liar can spread 60 s of a leap over other steps. That minute is added from a retention of 8 minutes on. Below that a quorum's leap and a lying leader could still drop records early, until the fix of [NEW-CORE-101](bugs/bug-new-core-101.md). |

**With waves,** three tests moved. A trim's certificate now waits longer for its sync, so a power cut at that moment lost it, and a resend rightly got its receipt once more. That story now has both cases.
Routine checkpoints come up to half a second later, which took a retention of 40 s with a leap to 55.1 s. A checkpoint had come 0.1 s before the expiry, and the trim had to wait an interval after it. Such a checkpoint now comes earlier. The test's bound of 54 s was raised at first, and has been put back.
`ClocksSecondsApartTest` failed once with a clock 25 s ahead, at 19 messages trimmed, and passed after a change to heartbeats. It is unchanged. It demands a trim within 150 s, and the rule allows about as long once a step of 26 s is added, so a change of timing can fail it again. The earlier checkpoint does not help there: on the timing of that failure it still trims 19. Letting the step overlap the allowance for a late mark would, but a slow clock and a leap together could then drop data early.

**Test.** `WrongClocksTrimNothingEarlyTest`.
