# NEW-PROGRESS-9: two spammers raise the p99 by about 1.6 times, where the story allows 1.5

This is open again, as the last section says. It was closed when all thirteen seeds met the target after [the new turns](../turns-credits-and-first-messages.md) and [the fixed shares](../fixed-shares-for-recovery.md). Which change did it was not found out, and the cause below is still there, so it may return.

Before that, [four controls for bare quorums](../slow-lines-and-bare-quorums.md) made every seed meet the target, but lost on real processes and were removed. It is a matter of speed, and breaks none of P1 to P10.

**How it shows.** The story `spam` has passed or failed by chance since it was written. Its p99 was 99, 86 and 91 ms with seeds 1 to 3, against limits of 94, 97 and 90.

**Cause.** Once both spammers are ignored, every quorum needs all five others. So each collector's pause of 25 ms, at any of them, stops every message, where in the calm it stops only that node's. A second without a pause has a p99 of about 60 ms,
and one with pauses of 75 to 140. The window of 5 s has about six, and its p99 depends on how close together they fall. They are drawn from the same dice as everything else, so any change in the size or number of messages moves them.
The limit moves too, as it is set by 3 s of calm.

**What was tried,** each once with seed 1. Without any `LaneProbe` the p99 was 96, against 92. Twice the pace of votes after the spammers had gone changed nothing (99). A fixed pace of 3 ms gave 119, and one of 5 ms gave 92, against 94.
The median stayed at about 42 ms in all of them, so those differences are chance, and none was kept.

With the old cap on an inbox's debt it was 88 and 86 ms with seeds 1 and 3, so the fix for CON-2 may have a part, as in [NEW-PROGRESS-11](bug-new-progress-11.md).

**Later.** Other fixes changed the messages, and seeds 1 to 4 then gave 90, 87, 101 and 87 ms, against limits of 95, 101, 92 and 98. Nothing was done about the cause, so that is chance too.

**Test.** `StoriesTest#spam` holds the story to all its targets, with the limit, workload and seed that it always had. Which seeds miss changes with the code, so `StorySeedsTest` plays seeds 2 to 13, in three jobs, and none may miss the p99.

**It has returned.** Opening level 5 changed every batch's hash, and with that the dice. To tell chance from a regression, seeds 2 to 25 ran once on each of two commits.

| Commit | Mean p99 | Range | Seeds that miss the target |
|---|---|---|---|
| 0f2f60535 | 100.6 ms | 89 to 125 | 14, 16 and 21 |
| da2d9efc7 | 100.6 ms | 84 to 125 | 6, 7, 11 and 17 |

So nothing has become slower. About one seed in seven misses on either commit, and twelve seeds all pass about one time in six. The release passed `StorySeedsTest` by that chance.
The test is unchanged, and its jobs for `spam` fail until the cause above is mended. It is not marked as a known bug, because a marked test fails whenever it passes, and which of the three jobs miss changes with every commit.
