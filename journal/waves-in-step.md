# Waves in step, and batches that are written ahead

**Problem.** With [waves](waves.md), `peak` at 50,000 messages a second has a median of 19 ms and a p99 of 37. Waiting for a wave explains only 4 ms of that difference. The aim is a p99 of 27.

**Outcome.** A phase lock and an earlier start for relays halve the share of relays that miss their wave. The p99 fell by 1 to 3 ms, which is within the noise. Writing ahead takes 0.7 ms off the median. **The aim is still missed.**

Unless stated, figures are from single runs on an idle machine of 32 cores, in memory. `peak` ran at 50,000 a second with a tenth of the clients and shared checks, and `firehose` at 100,000.
All nodes changed their settings every 2 s, so the rows of one table saw the same machine, for 6 to 10 s each. A cell has a typical second's p50 and p99 in ms. Two settings that should be alike differed by up to 0.6 and 3.7 ms, so the share of late relays is the surer guide.

## Where a wave's time goes

Every node logged each bundle's steps by the machine's clock. These are ms from the moment when the leader began to make its proposal, in `peak`, before any change.

| | A peer has read it | Its replica has it | PREPARE: sync begins, ends | COMMIT sent | ATTEST sent | Certified |
|---|---|---|---|---|---|---|
| Median | 1.0 | 1.6 | 2.7, 3.8 | 5.6 | 7.1 | 8.3 |
| p99 | 5.0 | 6.3 | 9.8, 11.8 | 16.7 | 21.6 | 22.5 |
| Median in `quiet`, on disk | 0.3 | 0.5 | 0.9, 1.8 | 3.1 | 4.1 | 4.8 |

- **A quarter of the relays came just after their leader had proposed,** and waited 8 ms more. Each node timed its next wave from its own late turn, so the nodes drifted apart by as much as a proposal takes to arrive.
- **The journal's thread was idle until the last proposal had come,** and then packed and copied for a millisecond.
- **A wave lasts as long as its interval.** Its deliveries therefore meet the next wave's proposals, in seven nodes and the clients at once. The nodes' threads waited for a core for two fifths as long as they ran, though a third of the machine was idle.

With unlimited cores a message would wait 4 ms for its wave, or 8 at the p99, and take about 2 for its relay, 5 for the wave and 2 in the clients. So the roofline of this design is near 13 and 17 ms, and we are at 1.5 and 2 times that.

## Keeping in step

| The last figure is the share of late relays | `peak` | `firehose` |
|---|---|---|
| Control | 19.6, 36.1, 25% | 18.6, 32.2, 16% |
| Waves are timed from when they were due, and corrected by the arrival of the third peer's proposal | 19.2, 38.1, 14% | 17.7, 30.9, 11% |
| That, and relays leave 2.5 ms ahead and not 1.6 | 19.6, 36.4, 12% | 18.0, 29.5, 3% |
| That lock, and a leader waits up to 1 ms for relays that it was promised | 22.8, 42.4, 29% | 20.8, 33.8, 25% |
| That lock, with an interval of 6 ms, for 15% more CPU | | 18.6, 31.2, 28% |

**Waiting for relays lost.** A leader that waits is taken for the start of the next wave, so waves came every 6 ms and cost a tenth more CPU. [waves-in-step.patch](waves-in-step.patch) has it with a wait of 2 ms, and applies to 950f997d6.
In the product, relays leave as far ahead as proposals have lately taken to arrive, so a quiet group pays nothing for it.

| A second set of runs | `peak` | `firehose` | `quiet`, on disk | `peak` at 35,000, on a disk that stalled |
|---|---|---|---|---|
| Control | 20.4, 37.6, 21% | 18.3, 32.4, 17% | 12.2, 18.2, 0% | 27.9, 93 |
| Each node serves its peers in another order | 20.2, 37.1, 22% | 20.9, 37.4, 28% | | |
| That, **the lock, and relays that follow the load** | 19.8, 34.7, 8% | 18.5, 31.2, 8% | 12.1, 19.8, 0% | 22.3, 35 |
| Those, and a sync of their own for every 128 KiB of batches | 19.5, 34.7, 8% | 16.9, 29.1, 4% | | 54.9, 107 |

The other order gained nothing on loopback, and was taken back.

## Writing ahead

Early syncs won in memory and lost on a disk. So the product packs and writes those batches as the first part of the coming frame, and does not sync them. It is only a hint to the store: the flush still carries every record,
and the frame has no header until then. An archive pass or a new segment in between makes the store begin the frame again.

In `firehose`, on a busy host, the PREPAREs' sync then took 0.7 ms and not 1.3, and a bundle was certified after 9.0 ms and not 9.6. **The clients saw no gain in that run:** 20.9 and 38.0 against 20.6 and 36.2, with 6% more CPU in its six seconds.
Steps of 48 KiB were no better. This form has not been timed on a disk. `power-cuts.yaml` ran once with it, on a disk, and the checker found no violation in 291,834 messages.

`89edb0f05` then ran `peak` for 50 s, in turn with a copy that does not write ahead. [The start cache](a-fast-start.md) had slowed the nodes of both, so all six runs were overloaded, and decided nothing.

| Three runs each | Without | Writing ahead |
|---|---|---|
| p50 in ms | 2,180, 281 and 272 | 1,450, 130 and 189 |
| p99 in s | 13, 18.2 and unbounded | Unbounded, 0.3 and 7.4 |
| Failed publishes | 0, 8,390 and 13,023 | 67,423, 0 and 0 |
| The median sync in ms | 2.8, 2.5 and 3.0 | 1.1, 0.9 and 1.1 |
| Messages for a CPU second | 2,152, 2,031 and 1,958 | 1,995, 2,062 and 2,026 |
| Seconds that the cores waited for the host, where under 20 is calm | 269, 3 and 31 | 265, 2 and 8 |

We then took it out, and three separate runs could not tell whether that was right: 23.3 and 44.8 with it, against 24.1 and 47.9 without, and 32.1 and 67.6 on a busier host.
So one calm run of `peak` switched it every 3 s on all nodes. **It gains 0.7 ms of the median for 1% more CPU, and stays.** The cells have the median second, and the quartiles in brackets.

| | Seconds | p50 | p99 | A node's µs a message | Of that, the disk thread |
|---|---|---|---|---|---|
| Without | 20 | 19.5 (19.1 to 19.7) | 34.6 (31.1 to 36.3) | 38.9 (38.4 to 39.7) | 3.2 |
| Writing ahead | 22 | 18.8 (18.4 to 19.0) | 32.8 (30.7 to 33.5) | 39.3 (38.4 to 39.9) | 3.4 |

## Other things that were tried

| Idea | Result |
|---|---|
| An interval of 4 ms in `firehose` | 15.9 and 26.8 against 18.2 and 32.1, for 40% more CPU. `paceMicros` allows it. |
| No stretching of the interval under load | No difference in `peak` or `firehose`. |
| Scheduler slices of 0.3 ms for the threads on a wave's path, by `sched_setattr` | 17.6 and 31.1 against 18.0 and 31.7 in `firehose`. That is not worth a system call of our own. |
| Two threads to send proposals and not one ([the patch](several-sending-threads.patch)) | In `firehose` a peer had read a proposal after 1.2 ms against 1.3, in separate runs. |
| Six threads for proposals and not two | 17.3 and 30.4 against 18.3 and 32.4 in `firehose`, but in separate runs, and the host was calmer. |
| In `peak-wan` at 25,000, an interval of 4 ms and votes that wait for nothing | 120.6 and 140.3 against 120.6 and 137.7, for 18% more CPU. A first form of the lock cost 2 to 4 ms there, probably because it timed relays by 8 ms where waves came every 5. That was mended, and not measured again. |
| Other JVM options on each node of one run, at 6,250 a second on 12 cores: the usual inlining, a depth of 15 alone, the parallel collector, or lower thresholds for compiling | Each lay between the two controls, which were 8% apart. Nearly three fifths of that node's time are in the kernel and in native code. |

Proposals that arrive in parts are now put together in one buffer for each peer. That spares an array of each such proposal's size, and was not measured by itself.

*Wrong guess:* that large messages need a lane of their own. In `large-beside-small`, with shared checks, the small messages' typical p99 went from 18.6 to 26.9 ms before any of these changes. That is 1.45 times, and the aim was 2.

*A trap:* the first run on a fresh virtual machine gave `peak` a median of 70 ms with every setting. The journal's thread took twice its usual CPU, probably for memory that the host had yet to supply. Later runs filled the tmpfs once beforehand.

## What else is missed

| | Now | Aim | What the profile shows |
|---|---|---|---|
| `peak-wan`, a typical second's p99 over the floor, before the lock | 1.17 | 1.15 | Each round of votes adds about 1 ms to its distance, and the relay and the proposal each wait for a pace. |
| `quiet`, on disk, with shared checks | 12.1 ms, 0.67 core | 8.4 ms, 0.5 | A wave costs a node 5 ms of CPU however little is in it, so each aim can be had only at the other's cost. |
| 20 messages a second, on a crowded machine | 0.22 core | 0.17 | There are 75 envelopes a second. The `votes` thread has a third, the replica a quarter, and the compilers still a ninth after 70 s. |
