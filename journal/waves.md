# Waves, fewer threads, and checkpoints that go together

**Problem.** A node spends about one core whatever its load. It syncs, signs and sends an envelope up to 333 times a second, each round of votes crosses four threads,
and a message waits for a separate pace as a relay, as a proposal and in each round. A prototype on ten crowded cores, at 2,000 to 5,000 messages a second, had saved 30 to 38% of the CPU.

**Outcome.** Waves are in the product, at the second try. [tuning.md](../docs/reference/tuning.md#waves) has the rules.

## The second try

It keeps the first try's way of agreeing on a moment, and differs in five things.

- The interval stretches with the lateness of turns, as the pace did.
- PREPAREs wait only as long as a wave's proposals have lately been apart, and later votes wait only for the bundles of the last envelope.
- Votes stay off the replica's thread. One thread sends and receives them, and wakes the replica only for the envelope that completes a quorum. Slices do not wake it between waves.
- The replica's thread rests a quarter of a millisecond where it rested a whole one, and a certificate ends a client thread's nap.
- A routine checkpoint lets its partition's slices go first. By the arithmetic, a checkpoint would otherwise cost 4% of the messages a whole interval at the benchmarks' short retention.

These are single runs on an idle machine of 32 cores, against 89820d7aa, with a tenth of the clients and shared checks. Within a run the settings changed every 3 s on all nodes at once, so each row of waves saw the same machine, for four whole seconds.
A cell has a typical second's p50 and p99 in ms, and a node's cores without its compilers.

| | `quiet`, on disk | `peak`, 50,000, in memory | `peak-wan`, 25,000 |
|---|---|---|---|
| Control | 13.8, 28.5, 1.04 | 60.9, 97.8, 2.59 | 124.9, 144.4, 2.15 |
| **Waves of 8 ms** | 12.8, 20.2, 0.76 | 37.6, 57.7, 2.32 | 123.4, 144.4, 2.07 |
| Of 11 ms | | 37.4, 58.9, 2.17 | |
| Of 6 ms | 11.4, 19.1, 0.93 | 45.7, 70.1, 2.46 | 123.1, 142.3, 2.22 |
| Of 5 ms | 10.7, 17.5, 1.04 | | |
| Of 6 ms, with every envelope checked and every input waking the replica | 11.4, 19.3, 1.09 | | |
| Without routine checkpoints, at 6 ms in `quiet` and 8 in `peak` | 11.7, 21.7, 0.95 | 35.0, 56.2, 2.31 | |

The machine was nearly full in `peak`, so the control's pace had stretched to 7 ms, and the interval had stretched too. In `quiet` at 6 ms, surplus votes took a node's checks from 2,986 a second to 2,101 and the `votes` thread from 0.39 core to 0.31.
The fewer wake-ups took the replica's thread from 0.26 to 0.20.

**Short of CPU.** Twelve cores of a crowded host were offered 15,000 messages a second from a cold start, twice each in turn, just before and just after the merge. All four runs fell seconds behind, and the host's load varied, so this shows only that waves do no worse there.

| | Worst p99 of any 5 s | The last 5 s | Failed publishes |
|---|---|---|---|
| Without waves (757ef3da3) | 24 s; unbounded | 6.5 s; 2.7 s | 0; 8,817 |
| With them (07f3dda48) | 11 s; 16 s | 0.09 s; 2.4 s | 0; 0 |

**At 20 messages a second,** on disk, a node took 0.22 core and the median was 9 ms. That was one run on twelve cores, just after all 6,000 partitions had been used with a retention of 40 s, so their checkpoints were still falling due. The aim is a sixth of a core. No control was run.

**The aims for `quiet` are missed,** which were 0.6 of the median and 0.45 of the CPU. A round of votes costs a node about 1.3 ms of CPU when its threads are cold, and takes 1.25 ms, of which the sync is half. So each millisecond
taken off the median costs over a tenth of a core. The profile is flat: checking signatures is an eighth of it, and sending, receiving and waking are a fifth.

**Surplus votes.** A count on the `votes` thread alone would be open to liars: they vote first, see to it that their votes are stuck in their own inboxes, and the honest ones are dropped. So the count is only a hint, and the replica decides.

**Not built: COMMITs without a check.** No proof holds a COMMIT, so the link's authentication would do for the vote, which would save four of thirteen checks in a wave. But the envelope's counter must be on the disk before the ATTEST that rests on it,
and an unchecked one must not replace a checked one. That takes a second slot for each peer in the store, for about 0.03 core.

**A bug that the new timing showed.** A node that catches up goes another lap while its laps get shorter. The second lap had no bound, and with liars hiding batches it took 130 s in `KeptBehindTest`. A lap now ends once it has taken twice as long as the one before.

**Another.** While its timers ran, a node's heartbeat waited for the next tick. A liar could shift the ticks by showing slices, and peers took the late heartbeats into every leader's allowance, by 6 ms in `InflatedPeriodTest`. A heartbeat now goes when it is due.
*Wrong guess:* that the test's idle control was unfair. With the same traffic in both groups it failed just the same.

**TLS.** The JDK's own engine is no cheaper than BoringSSL. Side by side in `FrameBenchmark 1500 8 4000`, a frame and its answer took each end 31 us with either, and a handshake 2.9 ms against 0.9 to 1.0. BoringSSL allocates a buffer for each record, which is 3 of the clients' 123 us
for a message. No way to turn that off was found. Proposals were already encoded once for all peers.

**What to try next.** At the peak a message's median of 19 ms is 7.3 until its proposal, 3.5 to prepare, 2.6 for the other two rounds, and about 4.5 outside the nodes. The `votes` thread takes 6 us of a node's 41 for a message, and checks 4.9 envelopes in a round where 4.3 should do.
One statement for a whole wave would spare most of an envelope's hashing. The interval could be shorter while few leaders take part, and the clients' threads could nap less.

## The first try, which lost

[waves.patch](waves.patch) has it, and applies to 574797d9.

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

### Its wrong guesses

- *That waves mean fewer syncs.* Three in 8 ms are 375 a second, and the pace of 3 ms makes 333. Only an interval above 9 ms saves any, and a message waits up to one interval and a quarter for it.
- *That the interval should follow a wave's length.* A longer interval makes larger waves, which take longer. In the story it ran to its limit with cores to spare.
- *That a fixed interval would then do.* It collapses when CPU is short, where today's pace stretches to 111 syncs a second.
- *That the fixed cost decides the peak.* There the CPU hardly moved with the pace. Committing and certifying take 4 to 5 ms each though a sync takes under 1 ms, probably because votes wait behind the replica's long turns.
- *That the replica's thread has room for the votes.* It is the bottleneck under load, and a spammer's envelopes then take its time too.
