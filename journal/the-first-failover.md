# The first failover

**Problem.** At the peak on separate machines, a frozen member raised the p99 of traffic that had nothing to do with it 6 to 16 times, and memory 1.6 to 1.9 times.
On one machine the burst [shrank with repetition](a-frozen-member-in-a-third-of-a-second.md), but there all seven nodes and the clients share the cores, so it proved little.

**Method.** Members were frozen in turn for 5 s, 28 or 30 s apart, at `b48ce670`. Each node had a machine of 4 cores. A throw-away patch noted when a peer was missed and when a view was entered and
started, and split the deliveries by tenths of a second. Every thread's time on a core, and waiting for one, was read five times a second, and the JVM logged collections and deoptimizations.
One group carried an eighth of the peak: 750 partitions, 2,152 clients and 31,250 messages a second. That did not show the 2.2 s to resume, so the whole peak was run too.
No run had a failed publish, an undelivered message or a violation. The hosts are shared, and took up to two cores from single nodes.

Deoptimizations and compiling are the middle node's, in the 2 s after the freeze. "Before" is the 15 s before it, which for later freezes hold the hand-back from the last one, and so flatter the ratio.

| Run | Member, at second | Others' p99 (before), ms | Resumed in, s | Deoptimizations | Compiling, CPU s |
|---|---|---|---|---|---|
| One group | **4, at 40** | **157** (47) | 0.50 | **110** | **0.86** |
| | 1, at 70 | 78 (58) | 0.42 | 6 | 0.15 |
| | 4, at 100 | 51 (38) | 0.34 | 1 | 0.06 |
| | 6, at 130 | 53 (52) | 0.40 | 3 | 0.05 |
| | 2, at 160 | 40 (44) | 0.33 | 2 | 0.05 |
| | 4, at 190 | 47 (38) | 0.34 | 0 | 0.02 |
| One group, a late first freeze | **4, at 130** | **242** (55) | 0.66 | **154** | **0.92** |
| | 1, at 160 | 93 (95) | 0.49 | 8 | 0.10 |
| One group, a lone node's options | **4, at 40** | **208** (75) | 0.60 | **112** | **0.81** |
| | 1, at 70 | 109 (81) | 0.54 | 12 | 0.12 |
| | 4, at 100 | 93 (54) | 0.45 | 4 | 0.09 |
| Whole peak | **4, at 40** | **309** (684\*) | 1.06 | **110** | **0.80** |
| | 1, at 68 | 125 (87) | 0.98 | 9 | 0.16 |
| | 6, at 96 | 112 (61) | 0.60 | 5 | 0.09 |
| Whole peak, a lone node's options | **4, at 40** | **330** (65) | 0.96 | **124** | **0.95** |
| | 1, at 68 | 86 (95) | 0.92 | 9 | 0.14 |
| | 6, at 96 | 163 (76) | 0.63 | 6 | 0.09 |

\* From second 25 to 31 the host took 3.5 of one load machine's 8 cores, and nearly 2 from two more. The last five seconds before the freeze had 66 to 83 ms.
A sixth run was stopped in its first minute, unread, because it had only some of a lone node's options.

## The first run, step by step

| Seconds after the freeze | First freeze | Fifth |
|---|---|---|
| The six miss the member | 0.26 to 0.29 | 0.27 to 0.31 |
| Half of its 107 partitions have entered a new view | 0.31 | 0.29 |
| Half have started it; nine in ten | 0.35; 0.38 | 0.30; 0.31 |
| Half have delivered again | 0.47 | 0.32 |

| | First freeze | Fifth |
|---|---|---|
| Others' p99 in seconds 1, 2, 3 and 4, ms | 184, 113, 92, 52 | 43, 35, 41, 37 |
| Affected traffic's, ms | 442, 123, 90, 53 | 293, 36, 42, 37 |
| From 0.4 to 0.8 s: cores used by the machine (2.3 before) | 3.0 | 2.2 |
| By the compilers (0.04 at most before) | 0.80 | 0.01 |
| By handshakes | 0.06 | 0.04 |
| Share of time that the replica's thread runs; waits for a core | 26%; 34% | 20%; 11% |

What is thrown away includes code that all traffic runs: `AdmissionQueue`, `Outbox`, `Tally`, `Subscriptions`, `FrameWriter`, and the type switches of `Replica` and `Inspector`.
Hence every leader's partitions suffer alike (p99 153 to 161 ms). The load processes compile too, on 0.3 to 0.5 of a core each.

## Wrong guesses

- *The node is merely young.* A first freeze at 130 s was worse than at 40.
- *Handshakes, or the view changes themselves.* There are as many in later freezes. Handshakes were timed, but not counted.
- *Collections.* With the small heap each node pauses every 0.6 s, mostly for 5 to 20 ms. With the large one only one node paused in those 2 s, and the burst was as bad.
- *The others queue for the frozen member.* At the whole peak the largest of them went from 667 to 702 MB, and the member that returned to 952.

## The benchmark's heap

The collector's log showed a heap of 258 MB, where the shipped options ask for 1,344. `LocalNode` tells `LaunchOptions` that at least seven nodes share the machine, even when one has it alone.
On 16 GiB that gives `-Xms256m -Xmn128m -Xmx764m -XX:ActiveProcessorCount=2`. In the first run, the heap of the member that returned grew from 270 to 510 MB as it caught up, with pauses of up to 131 ms, and stayed so.
With [a lone node's options](../docs/guides/benchmarks.md#several-machines) the largest node of the whole peak grew 1.07 times and not 1.5, but from 1,792 MB and not 667. The launcher is unchanged.

## What this does not show

- How the burst divides between running uncompiled code, waiting for the cores that the compilers take, and the clients' own compiling. No run removed one of them alone.
- Why two earlier runs took 2.2 and 2.3 s to resume. Those had other machines and older code. Here the slowest messages at the whole peak were mostly those whose publisher had to move.
- Why, in both runs at the whole peak, affected traffic had a p99 of 1.7 and 2.3 s in one second, 6 s after member 1 woke, when its nodes had just become current and its clients could go home. The slowest messages took about 3 s from second 78 to 84,
  and publishers left member 1 again 225 and 472 times, because a publish went unacknowledged. It came at the same moment in both runs, so it is probably a defect and not a slow host. The first run had a p99 of 0.9 s at that point of its first return.
- Freezes of 25 s, or of two members.

## What would close the gap

A node could run a small exchange in memory as it starts, with a failover and a return, so that those branches have been taken before the busy paths are compiled. The client needs the like for a change of member.
It would lengthen a start, and it is not built. Forbidding the compiler such assumptions [did not help](a-frozen-member-in-a-third-of-a-second.md) on one machine, and was not tried here.
Even warm, two of four freezes at the whole peak missed 1.5 times. With one of seven gone a quorum needs five of six, so a slow host probably shows more; unshared cores would tell.
