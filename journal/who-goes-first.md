# Who goes first

**Problem.** A node's threads waited for cores while a third of its machine was idle. A wave is a chain of short steps on six threads, and it wakes them just when the store, the clients' threads and the next wave are at work.
Linux lets a running thread finish a turn of 2.8 ms, so each of a round's three hand-overs could wait that long. The p99 of a sync in memory was 3.6 ms, at a median of 0.2.

**Outcome.** Each kind of thread asks the kernel for turns of its own length (`Urgency`). On busy cores the three rounds of votes then take 0.7 to 0.85 of the time. **As it ships, it has shown no gain in the p99,** and it saves no CPU. With long turns for the store as well, the p99 fell by up to a quarter in some series, and not at all in others.

## The options

Four members had three cores and one group each, with half of the peak's topics, in memory. That is half of [the rig of six cores](following-the-bottleneck.md). The host was busy, so all nodes changed their settings every 4.5 s within one run, in both orders.
A cell has the median p99 of two or three such steps in ms, and then the sum of the median times of the three rounds.

| | 55,000 a second | 75,000 | 65,000, first run | Second | Third |
|---|---|---|---|---|---|
| As it was | 40; 5.8 | 60; 10.5 | 53; 8.3 | 77; 14.4 | 90; 10.3 |
| The store and the JVM's own threads at `SCHED_IDLE` | 35; 4.6 | 56; 8.8 | | | |
| Those at a niceness of 10, and short turns for votes and proposals | 30; 3.7 | 51; 6.7 | 50; 6.0 | 65; 10.0 | 52; 5.8 |
| That, and the clients' threads at a niceness of 4 | 34; 3.8 | 50; 5.8 | | | |
| No niceness. Turns of 20 ms for the store, and the short ones | | | 57; 5.9 | 93; 13.1 | 63; 7.4 |
| That, and turns of 1 ms for the clients' threads | | | 45; 5.3 | 103; 15.0 | 49; 6.1 |

The second run met a disturbance in one step of each of its last two rows, with a p99 of 128 and 140 ms. Their other steps had 58 and 66.

**A low priority for the store lost,** although it was the lead to follow. It gains less than short turns do. It also cannot be undone without a privilege, so a store that fell behind would need a second pool of threads, and a rule for when to use it.
Short turns for the others take nothing from the store's share, so there is nothing to rise with the backlog.

*A wrong reading, earlier:* [short turns had been tried](waves-in-step.md#other-things-that-were-tried), and gained 2%. That was on 32 idle cores which the nodes shared, where a waking thread nearly always finds a free one.

## The store's long turns were taken back

A later run repeated the last row, on a host that was busier still. Cells have each step's p99 in ms.

| | 55,000 a second | The rounds | 72,000, which was all that it could carry |
|---|---|---|---|
| Turns of the usual length | 60, 64, 51, 46, 56, 47 | 9.1 | 136, 156, 196 |
| Short turns, and 20 ms for the store | 79, 90, 45, 54, 52, 50 | 6.2 | 106, 4,145, 212, 754 |
| That, and a late second relay | 77, 85, 46, 41, 69, 52 | 6.4 | 2,966, 6,619, 315, 471 |

Both collapses at 72,000 began in a step with the second relay, and the steps of the middle row followed those. So the run does not show which change did harm, or whether the host did. The second relay was not shipped.
But the outliers of the earlier series also fell mostly on steps with the store's long turn. It is the one setting that lets a thread keep a core for longer than before, and a kernel may protect all of it from a thread that has had its share.
So the store keeps the kernel's usual turns, as a precaution.

*That guess was probably wrong.* A last run, without the second relay, had no collapse. Cells are the medians of five steps: the p50, the p99 and the rounds, in ms. Steps of one setting differed by up to a factor of two in the p99.

| | 68,000 a second | 80,000 |
|---|---|---|
| Turns of the usual length | 27, 49, 9.5 | 26, 66, 9.1 |
| **Short turns, and the usual ones for the store, as shipped** | 25, 63, 6.7 | 26, 70, 7.7 |
| Short turns, and 20 ms for the store | 24, 46, 6.3 | 25, 54, 6.9 |

The next step is these three on a calm machine. Then either give `Urgency.BULK` its 20 ms back, or take the short turns out.

## What the JVM's options cost

The odd members ran with other options than the even ones, in the runs at 65,000. Cells are their CPU over the even members'.

| Options | A node | Its replica |
|---|---|---|
| The usual limits on traps | 0.944 | 0.86 |
| The usual inlining | 0.983 | 0.98 |
| Some more inlining, more prefetching for allocations, and no refinement threads | 0.987 | 0.98 |

**The limit of 0 traps does more than keep untaken branches.** The compiler then also gives up each intrinsic that may trap. One of them allocates every lambda that captures a value, so making one is a call into the JVM, and is never optimized away.
That was 1.2% of a node in the profile. The three most frequent, with half of it, are gone. No run can show so little.

`-XX:-UseInterpreter` is the one other switch that keeps untaken branches, and it leaves the intrinsics alone. But it compiles every method at its first call, and a node had then used 22 s of CPU after 36 s, against 13. A restart cannot afford that.

So the options stay. With the usual traps, [the first fault discards 134 compiled methods](work-moves-first.md), which is worst on just the busy node that would gain the 6%.
