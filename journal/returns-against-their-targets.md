# Returns and size against their targets

Each target that was set for backlogs and for a thousand replicas, with what was tried for it. The calm machine is an AMD EPYC of 32 cores, and the busy one a Xeon that others were using. Most figures are one run.

| Measure | Target | Measured | Verdict |
|---|---|---|---|
| The live p99 while 2,000 subscribers catch up from the voters | 1.5 times the calm | 2.6, 4.3 and 5.8 times | **Missed**, with [two designs](#the-return) |
| The same with mirrors | 1.2 times | 5.8 and 1.85 times | **Missed**, [below](#the-return) |
| The voters' part of that backlog | Under 5% | 14% | **Missed**, below |
| Served for a CPU second | 800 MB | 310 MB with one message in each batch | **Missed**, with [two designs](#serving-and-verifying) |
| Verified for a subscriber's CPU second | 400 MB | 150 MB | **Missed.** The [roofline](reading-a-backlog.md#the-roofline) is 330. |
| Bytes on the wire for each byte | 1.15 | 1.14 | Met |
| One subscriber at 200 ms | 100 MB/s | 161 MB/s | Met. A rebuild has a [fixed share](fixed-shares-for-recovery.md), and was not measured here. |
| 20,000 topics in one subscriber | 1 s | 0.5 to 0.7 s, and 1.7 s in a new JVM | Met [once the code is compiled](#twenty-thousand-topics) |
| A lost store's refill | 100 MB/s | 87 MB/s, and 180 at its end | **Missed** narrowly, after [two rounds](refilling-a-store.md) |
| At about 1,000 replicas: publishes that fail; the slowest message in a freeze | None; 2 s | None before the last step; 1.03 s | The freeze is met. [The run](a-thousand-replicas.md#the-runs) **did not end**, and the checker has not judged it. |

## The return

**The yardstick was wrong.** The report held the worst 5 s against the p99 of all the 15 s before. One stall sets such a p99, which is how a run could show 0.95. It is now the median of that time's windows of 5 s.

This is `tools/return-run --returning-yield` on the calm machine, with each node's threads sampled every second. The p99 went from 37 to 212 ms, and all were back in 8.3 s.

| In one node, in hundredths of a core | Before | In the first three seconds |
|---|---|---|
| Reading backlogs | 0 | 52 |
| Handshakes | 0 | 40 |
| Serving clients | 20 | 50 |
| Compiling | 1 | 25 |
| The replica, and how long it waited for a core | 22; 8 | 27; 17 |
| The longest pause of any node's collector, in ms | 53 | 50 to 85, in most seconds |

So reading is under a third of what a return adds, and it was the only part with a low priority. Seven nodes' additions come to ten cores, on a machine that the live clients share. *Wrong guess:* that the handshakes were the rest. The p99 stayed above 100 ms for five seconds after they had ended.

**The second design** gives reading a fixed share: [each reader rests](resting-between-backlog-reads.patch) three times as long as it has read. These are one run each, on 16 cores of the busy machine, at 5,000 messages a second and with no violation.

| Readers of backlogs | Live p99 before; in the worst 5 s | Ratio | All back in |
|---|---|---|---|
| At a low priority, as shipped | 27; 114 ms | 4.3 | 5.6 s |
| And resting | 28; 89 ms | 3.2 | 21.4 s |

It lost: the return takes four times as long, and the target is as far off. In both runs nearly every bad second of the return had a pause of 43 to 62 ms in some node, and the seconds without one were mostly as in the calm.
**So one pause of one node is already twice the calm's p99**, and no pacing can meet 1.5 while a return brings one about.

**With mirrors** the p99 went from 50 to 92 ms, and all were back in 15.7 s. The mirrors sent 3,315 MB, and the voters' new counter showed 556 MB. That includes the last seconds of the log, which no store has yet, and which would be nothing beside three days.
Subscribers left a mirror 914 times, always because it had not answered in time. The benchmark had given the mirrors the same idle priority as the 2,000 subscribers, who so starved them. Mirrors now run above those, and below the nodes. That has not been run.
The nodes still make 6,000 handshakes, which no mirror can take from them.

What is left to try is a collector without such pauses, as `jvm.options` describes, and ranges in buffers that are used again. Whether any of it matters once subscribers have machines of their own has not been measured.

## Serving and verifying

The [roofline](reading-a-backlog.md#the-roofline) is 1,000 MB for a CPU second, with no room for the index, a copy or the collector. Plain frames gave 310 to 349 MB, and slim ones 309 to 318.
With the large batches that `tally publish` makes, a node on the overloaded Xeon gave 142, 183, 290 and 293 MB in four passes of 1.2 GB, as its code was compiled. So the work for each batch is not what is in the way.
A mirror is the second design, since it sends blocks as they are stored. It gave 41 and 46 MB in the two returns, which its compiler and 2,000 handshakes swamp. A run with a warm one did not end in time.
Either copies each byte four times or more. To send from the page cache without a copy takes TLS in the kernel, which was not tried.

A subscriber's five signatures for each range of 256 batches are 1.2 of the roofline's 3.1 µs. One certificate for several ranges would lift that roofline to about 500 MB, but would hold back more unverified data. **It was not tried.**

## Twenty thousand topics

*The 15 s were those of overloaded cores.* With seven real nodes on the busy machine, a new client subscribed to 20,000 topics from their beginnings in these times. Nothing was changed for it.

| | A new JVM | A later client in it | A client that knows the topics |
|---|---|---|---|
| From the beginning | 1.7 and 1.9 s | 0.5 to 0.7 s | 0.2 to 0.4 s |
| The same on one core, under a profiler | 5.7 s | 2.9 s | 0.6 and 0.9 s |
| From the end, under a profiler | 3.6 s | 2.3 s | 1.4 and 1.8 s |

The profile is flat. A start at the end asks seven members for a proof of each partition's head, so it misses the second. An eighth of that time is still quadratic: each answer about the last recovery has `RecoveryCheck` walk all partitions.
A replay of the whole governance log in place of 20,000 proofs took 3.6 CPU seconds when it was last measured, so it would be slower.
