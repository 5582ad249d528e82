# Waves, fewer threads, and checkpoints that go together

**Problem.** A node spends about one core whatever its load. It syncs, signs and sends an envelope up to 333 times a second, each round of votes crosses four threads,
and a message waits for a separate pace as a relay, as a proposal and in each round. A prototype on ten crowded cores, at 2,000 to 5,000 messages a second, had saved 30 to 38% of the CPU.

**Outcome.** Nothing here is in the product. Waves, and votes on the replica's thread, were built and lost. [waves.patch](waves.patch) has both, and applies to 574797d9.
The aim of 0.4 of the CPU and of the p99 at 50,000 messages a second is **missed**: no variant saved over 6% there.

## Built, and not yet timed

[routine-checkpoints.patch](routine-checkpoints.patch) has these, and applies to 4ca97be6. They wait for runs on real nodes, since both stories had a worse p99 with them.

| Change | Gain by itself |
|---|---|
| Routine checkpoints go together in a quiet group. | 140 that fall due over three seconds cost a node 232 syncs before, and at most 49 now (`RoutineCheckpointsTest`). A real trickle's CPU was not measured. |
| In a busy group a few ride with each proposal. | The largest bundle in that test falls from 20 batches to 3 at most. The story `peak` shows no gain: its p99 is 64 ms, against 59. |
| A lane is sent on the thread that receives it. | Two threads fewer. The stories show no change of CPU. |

The story `spam` [misses its p99](bugs/bug-new-progress-9.md) without these changes and with them: 104 ms where 96 is allowed, and 116 where 100 is.

## Built, and not kept

**Votes on the replica's thread.** The replica runs on the network loop of the vote lanes, and no longer rests between turns.

**Waves.** A wave begins with the first proposal that a node makes or sees, and other leaders may join it for a quarter of the interval. So no clocks need agree. Relays leave a quarter before it.
A node syncs once it has a vote for each leader in the wave, or after a quarter. A lone message goes at once, and a liar can at most double the number of waves.

These are single runs on 32 cores. Each cell has the p50 and p99 in ms, and a node's CPU for a message. On an idle host:

| | `peak`, 50,000, in memory | `quiet`, on disk | `peak-wan`, 25,000 |
|---|---|---|---|
| Control | 33, 61, 52.8 us | 15.7, 24, 698 us | 125, 147, 102 us |
| Both, at an interval of five syncs, from 8 to 24 ms | 38, 79, 49.9 us | 15.0, 28, 489 us | 129, 158, 98 us |

On a host that was short of CPU:

| | `peak`, 50,000, in memory | `quiet`, on disk | Envelopes in `quiet` |
|---|---|---|---|
| Control | 109, 352, 53.6 us | 15.7, 46, 676 us | 20,310 |
| Waves of 4 ms | 449, with 11,789 failed publishes, 53.7 us | 12.9, 51, 759 us | 34,957 |
| Waves of 6 ms, and deliveries do not gather | 256, 10,355, 55.0 us | 15.0, 26, 680 us | 26,485 |
| Waves of 4 ms, and votes on the replica's thread | 112, 893, 54.3 us | | |

In the stories, whose nodes have three cores, at 25,000 messages a second:

| | p50 and p99 while calm | The replica's thread | Slowest message in `spam`, where 1,500 ms is allowed |
|---|---|---|---|
| Control | 34, 59 | 0.48 core | 1,464 |
| Both, at an interval of five syncs | 63, 99 | 0.57 | |
| Both, at 8 ms | 37, 64 | 0.73 | 2,507 |
| The same, with envelopes checked within their inbox's share | 37, 73 | 0.70 | 1,660 |
| Waves of 8 ms alone | 35, 66 | 0.50 | 1,322 |

## Wrong guesses

- *That waves mean fewer syncs.* Three in 8 ms are 375 a second, and the pace of 3 ms makes 333. Only an interval above 9 ms saves any, and a message waits up to one interval and a quarter for it.
- *That the interval should follow a wave's length.* A longer interval makes larger waves, which take longer. In the story it ran to its limit with cores to spare.
- *That a fixed interval would then do.* It collapses when CPU is short, where today's pace stretches to 111 syncs a second.
- *That the fixed cost decides the peak.* There the CPU hardly moved with the pace. Committing and certifying take 4 to 5 ms each though a sync takes under 1 ms, probably because votes wait behind the replica's long turns.
- *That the replica's thread has room for the votes.* It is the bottleneck under load, and a spammer's envelopes then take its time too.

**Checking only the envelopes that a quorum needs** was not built. Two checks in six, at 300 envelopes a second and 50 us each, are 0.03 core. An unchecked counter cannot be witnessed, so it would also change how amnesia is found.

## What to try next

First shorten the replica's turns, until a wave at the peak ends within its interval. Then let the interval stretch with the lateness of turns, as `SendInterval` does.
The 30% in `quiet` came with both changes, and waves of 4 and 6 ms alone saved nothing. So time the votes on the replica's thread by themselves, and move them off it when that thread is over half busy.
