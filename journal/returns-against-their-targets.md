# Returns and size against their targets

Each target that was set for backlogs and for a thousand replicas, with what was tried for it. The calm machine is an AMD EPYC of 32 cores, and the busy one a Xeon that others were using. Most figures are one run.
The latest are of 198c61b92 without 27ad38255, and [this patch](runs-for-returns.patch) has their scripts.

| Measure | Target | Measured | Roofline or cause | The second design | Verdict | The checker |
|---|---|---|---|---|---|---|
| The live p99 while 2,000 subscribers catch up from the voters | 1.5 times the calm | 2.6, 4.3 and 5.8 times | One pause of a collector is twice the calm p99 | Resting readers gave 3.2, and [ZGC 1.41](#without-the-collectors-pauses) | **Missed** as shipped. One run with ZGC met it. | No violation |
| The same with mirrors | 1.2 times | 1.65 times | The same, and 6,000 handshakes | ZGC gave 1.14, but only by a worse calm | **Missed** | No violation |
| The voters' part of that backlog | Under 5% | 8% | A tenth of so short an absence is in no store yet | Mirrors above the subscribers' priority took it from 14% | **Missed** | No violation |
| Served for a CPU second | 800 MB | 256 to 318 MB | 1,000, with no copy | [Longer ranges](#longer-ranges) gave 274 to 320, and [a warm mirror](#a-mirror-on-minio) 289 | **Missed** | None. The library verified all. |
| Verified for a subscriber's CPU second | 400 MB | 150 MB | [330](reading-a-backlog.md#the-roofline) | [Longer ranges](#longer-ranges) gained 30% | **Missed** | The same |
| Bytes on the wire for each byte | 1.15 | 1.14 | | | Met | The same |
| One subscriber, and a rebuild, at 200 ms | 100 MB/s | 161, and [101 to 159](fixed-shares-for-recovery.md#a-rebuild-at-a-distance) | | | Met, with a delay that TCP's windows do not see | The same for the subscriber |
| 20,000 seeks or topics in one subscriber | 1 s | [Seeks](#twenty-thousand-seeks) take 0.2 to 0.6 s, and [topics](#twenty-thousand-topics) 0.5 to 0.7 | A start at the end asks seven members for each partition | None for that | Met. **Missed** for a start at the end, and for topics in a new JVM. | Nothing to judge |
| At about 1,000 replicas: publishes that fail; the slowest message in a freeze | None; 2 s | None; 1.03 and 1.27 s | | | Met, on [one machine](a-thousand-replicas.md#the-run-that-ended) | No violation |
| A lost store's refill | 100 MB/s | 78 and 87 MB/s | Its first seconds are slow | [Two rounds](refilling-a-store.md) | **Missed** | None. A subscriber verified the refilled store. |

| The work | What holds | What does not |
|---|---|---|
| Mirrors | The simulator has lying ones. `MirrorTest` has wrong settings, rights and MinIO, and 2.5 GB were read from MinIO through one. | No lying mirror ran on real processes, beyond a damaged object. |
| A followed copy | `MirrorTest` has a mirror serve one whose messages have expired. | It was not run at size. |
| A quick backlog | Distance, the wire and seeks | The CPU of either side |
| Cold history | Object Lock and temporary credentials on MinIO, kept connections, and [a refill to its end on a small disk](refilling-a-store.md#store-206) | The refill's rate. Nothing ran against AWS. |
| 143 groups | All steps ran under load, and were judged. | Each member had 21 processes, and not a few. A change of keys and a restart of all hold messages up for 42 and 95 s. |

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
Subscribers left a mirror 914 times, always because it had not answered in time. The benchmark had given the mirrors the same idle priority as the 2,000 subscribers, who so starved them. Mirrors now run above those, and below the nodes, as in the next table.
The nodes still make 6,000 handshakes, which no mirror can take from them.

### Without the collectors' pauses

The third design is ZGC, in the nodes and in the clients: `-XX:-UseG1GC -XX:+UseZGC` in `TALLY_NODE_JAVA_OPTS` and `TALLY_LOAD_JAVA_OPTS`. These are one run each on the calm machine, with `--returning-yield`.
The checker judged all that the clients sent and got, and found no violation. The members' logs were not read back.

| | Live p99 before; in the worst 5 s | Ratio | All back in | The nodes' CPU seconds | The mirrors sent; the voters |
|---|---|---|---|---|---|
| Voters alone, ZGC | 21.4; 30.2 ms | 1.41 | 5.1 s | 380 | |
| Mirrors, G1 | 20.4; 33.5 ms | 1.65 | 7.4 s | 415 | 3,161; 288 MB |
| Mirrors, ZGC | 30.2; 34.3 ms | 1.14 | 11.7 s | 546 | 3,291; 368 MB |

From the voters alone the worst window had been 61 ms or more in every run with G1, which supports the pauses as the cause. But no run with G1 stood beside this one, and the clients' collector changed too.
**With mirrors ZGC meets the ratio only because its calm is worse.** Its worst window is the same, for a third more CPU. So G1 stays the default.

The absence lasts 42 s and the store is about 4 s behind, so about a tenth of this backlog can only come from the voters. For three days and the usual four minutes that is a thousandth, by calculation.
Whether any of this matters once subscribers have machines of their own has not been measured.

## Serving and verifying

The [roofline](reading-a-backlog.md#the-roofline) is 1,000 MB for a CPU second, with no room for the index, a copy or the collector. Plain frames gave 310 to 349 MB, and slim ones 309 to 318.
With the large batches that `tally publish` makes, a node on the overloaded Xeon gave 142, 183, 290 and 293 MB in four passes of 1.2 GB, as its code was compiled. So the work for each batch is not what is in the way.
A mirror is the second design, since it sends blocks as they are stored. It gave 41 and 46 MB in the two returns, which its compiler and 2,000 handshakes swamp.
Either copies each byte four times or more. To send from the page cache without a copy takes TLS in the kernel, which was not tried.

A subscriber's five signatures for each range of 256 batches are 1.2 of the roofline's 3.1 µs. One certificate for several ranges would lift that roofline to about 500 MB, but would hold back more unverified data.

### Longer ranges

[This patch](longer-ranges.patch) lets one certificate cover 1,024 batches, and one read 2 MiB. The runs are `tally bench backlog --gb 2 --partitions 100`, in turn on the calm machine. The compiler weighs more in them than in the runs of 4 GB above.

| | Verified for a CPU second | Served for a CPU second | From the disk |
|---|---|---|---|
| 256 batches, two runs | 98 and 109 MiB | 256 and 288 MiB | 514 and 590 MiB/s |
| 1,024 batches, three runs | 131, 134 and 146 | 274, 287 and 320 | 504, 587 and 592 |

The subscriber gains about 30%, and is still at a third of the target. The node's gain is within the spread. The limit is a rule of the formats, which every verifier and every lock shares, so that gain does not pay for changing it.

### A mirror on MinIO

Four real nodes logged 2,500 MiB in messages of 1 KiB, in the large batches of `tally publish`. MinIO's files were dropped from the page cache before each pass. The readers of one pass read the same data, so only the first of them waits for the disk.

| Readers | The mirror sent | In | Its CPU seconds | MinIO's | The voters sent |
|---|---|---|---|---|---|
| Four, from a new mirror | 10,199 MiB | 11.3 s | 64.6 | 31.8 | Under 1 MiB |
| Four again | 10,199 MiB | 11.2 s | 37.0 | 31.3 | Under 1 MiB |
| One, from a new mirror on the refilled store | 2,545 MiB | 9.6 s | 15.6 | 6.8 | Under 1 MiB |

So a warm mirror sends 955 MB a second on 3.3 cores, or 289 MB for a CPU second. *Wrong guess:* that sending blocks as they are stored would be cheaper than a node's work. It is the same, and the store takes nearly as much again.

## Twenty thousand seeks

Seven real nodes on the calm machine had five topics of 4,000 partitions, with one message in each. One subscriber sought each partition by itself. Each figure is a new client, and the very first is also the first subscriber in its JVM.

| To | Seconds |
|---|---|
| The beginning | 0.62, 0.20, 0.19 and 0.21 |
| Offset 1 | 0.25, 0.22, 0.19 and 0.18 |
| The end | 2.36, 1.68, 1.61 and 1.56 |

The time ends when every seek's future is complete, which for an offset is before its message has come. A seek to the end takes 140,000 answers with a proof each. One question for many partitions would cure that, and was not tried.

## Twenty thousand topics

*The 15 s were those of overloaded cores.* With seven real nodes on the busy machine, a new client subscribed to 20,000 topics from their beginnings in these times. Nothing was changed for it.

| | A new JVM | A later client in it | A client that knows the topics |
|---|---|---|---|
| From the beginning | 1.7 and 1.9 s | 0.5 to 0.7 s | 0.2 to 0.4 s |
| The same on one core, under a profiler | 5.7 s | 2.9 s | 0.6 and 0.9 s |
| From the end, under a profiler | 3.6 s | 2.3 s | 1.4 and 1.8 s |

The profile is flat. A start at the end asks seven members for a proof of each partition's head, so it misses the second. An eighth of that time is still quadratic: each answer about the last recovery has `RecoveryCheck` walk all partitions.
A replay of the whole governance log in place of 20,000 proofs took 3.6 CPU seconds when it was last measured, so it would be slower.
