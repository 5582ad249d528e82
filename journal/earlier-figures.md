# Earlier figures

These tables stood in [performance.md](../docs/performance.md) until [the final runs](the-final-runs.md) replaced them, or for the last section [later ones](a-machine-against-its-targets.md). Each result names its commit.
Except where a row says otherwise, the benchmark's clients shared their checks of signatures.

## On separate machines

Each of seven members has eight virtual machines of 4 cores, one for each group. The peak has 250,000 messages a second of 1 KB on average, 6,000 partitions and 17,200 clients.
In most of these runs the nodes had smaller heaps than those that ship.

| What | Target | Measured | Commit | |
|---|---|---|---|---|
| The peak | p99 at most 50 ms | 69, 54, 68 and 61 ms | `701fceab`, and the last `51f5bbbc` | missed |
| The same without shared checks | | 91 ms | `701fceab` | missed |
| The peak across seven sites | p99 at most 200 ms | 206 and 211 ms | `b4b33148`, `701fceab` | missed |
| One member freezes | Resumes in 2 s | 2.2 and 2.3 s. In two shorter runs, 1.1 and 1.0 s | `b4b33148`, `51f5bbbc`; `b48ce670` | missed |
| Two members freeze | Resumes in 4 s | 3.6 and 1.0 s | `b4b33148`, `51f5bbbc` | met |
| Other traffic during a freeze | p99 at most 1.5 times | 6 to 16 times | the same | missed |
| Rolling restart | No failed publish, and no message over 1 s | None failed, and the slowest took 659 ms | `701fceab` | met |
| Every machine loses power, at 37,500 and 60,000 a second | Nothing acknowledged is lost | Nothing was | `6a15e116`, `8c2e4b80` | met |
| Four times the machines | 3.2 times the load | 5 times, at a p99 of 90 ms | `6a15e116` | met |
| Beside Kafka, at a quarter of the peak | | p99 179 and 272 ms, where Kafka had 1,710 and 2,770 | `af7e8dd8` | |

No processor or disk is full at the peak. The largest part of the delay is the network, which on these machines is a tunnel that runs on their own cores.
We expect a real network to meet the target, but that has not been measured. Most of the burst at a freeze comes
[once in a process's life](the-first-failover.md), when its first failover throws away compiled code.

## One group, while members fail

Seven machines of 4 cores carry 25,000 messages a second in all 6,000 partitions, which leaves the slower of them little CPU to spare. These runs are of `69690400`, whose [control loops](../docs/reference/controls.md) lack waves, the joint view change and the detector on the voting beat.
[The journal](old-controls-and-new.md) compares them with earlier loops, and has the other fault workloads, none of which meets all of its targets on real machines yet.

| Workload | Target | Measured | |
|---|---|---|---|
| `peak` | | p99 211, 218 and 221 ms | |
| `pause`, one frozen | No message over 0.6 s | 2.1 and 2.5 s | missed |
| `pause`, two frozen | No message over 1 s | 6.7 and 2.2 s | missed |
| `hot-partition`, 40,000 a second | p99 at most 250 ms | 12.0, 1.7 and 1.1 s | missed |

## On one machine

One virtual machine with 32 cores and one disk holds all seven nodes and every client. At 50,000 messages a second the disk, which takes seven copies, slows
down within a minute, and the p99 rises to seconds. It [slows as much for plain writers](when-the-disk-slows-down.md). A † marks a run in which a busy host took much of the CPU. Kafka runs without syncs or TLS.

With the data in memory, `9ccd9f35` ran in turn with `fd4d0370`, with `./tally bench workloads/peak.yaml --scale 0.2 --client-scale 0.1 --share-verification --skip-read-back --out /dev/shm/out` and the workload cut to 55 s, of which 25 are warm-up.
The ratios are of the medians. Part of the clients' gain is in the benchmark's own generator.

| `peak`, 50,000 a second | `fd4d0370` | `9ccd9f35` | Ratio | Target | |
|---|---|---|---|---|---|
| p50 in ms | 58, 35 and 29 | 19, 20 and 19 | 0.56 | | |
| p99 in ms | 100, 68 and 56 | 37, 37 and 37 | 0.55 | 0.4 | missed |
| A node's CPU for a message, in µs | 56, 55 and 54 | 41, 42 and 41 | 0.75 | 0.4 | missed |
| The clients' CPU for a message, in µs | 148, 157 and 154 | 124, 127 and 125 | 0.81 | 0.55 | missed |

With nodes pinned to their cores, at 25,000 a second in memory (`e8ca02b02` without the start cache, one run, [the method](work-moves-first.md)), the slowest message took 235 ms when one member froze, against a target of 300, and 260 ms when two did.
The calm p99 was 32 ms. After all nodes were killed, traffic resumed in 7.2 s, which misses the target of 5. In two runs whose nodes were short of CPU, one freeze cost 375 and 329 ms, and two cost 754 and 649.

When 17,200 clients start at once (`./tally bench crowd`, one run), all are served in 14.9 s, against a target of 20. A running client's p99 meanwhile
rises from 17 ms to 51, which misses the target of twice as much.

The other runs had their data on the disk.

| Workload, and messages a second | Target | Measured | Commit | |
|---|---|---|---|---|
| `peak`, 25,000, 30,000 and 50,000, once each | p99 at most 50 ms | 31 ms, 58 ms and 2.1 s | [`9ccd9f35`](when-the-disk-slows-down.md) | missed |
| `peak`, 50,000, with 2% of the clients | p99 a fifth of Kafka's | 10.6, 10.4 and 37.5† s, the last with 24,610 failed publishes. Kafka had 832 ms, 623 ms and 11.5† s | `1ec1ee5` | missed |
| | Half of Kafka's CPU | 723, 687 and 511† s. Kafka had 1,216, 1,221 and 799† s | | missed |
| `rate` | 160,000 a second | 20,000 held, and 35,000 did not | `187a5e7` | missed |
| `all-clients`, 50,000 | p99 at most 50 ms | 18.9† and 14.2† s | `c73dc6b` | missed |
| `firehose`, 40,000 | | p99 25, 23 and 23 ms | [`bc69e7ce`](cost-of-a-frame.md#sslhandler-again-end-to-end) | |
| `firehose`, 100,000 | p99 at most Kafka's | 11.5, 23.1 and 21.9† s. Kafka had 287, 311 and 254 ms | `187a5e7` | missed |
| `peak-wan`, 50,000 | p99 at most 173 ms | 8.3 s | `187a5e7` | missed |
| `hot-partition`, 40,000 | p99 at most 250 ms | 126 and 131 ms | `187a5e7` | met |
| `pause`, 50,000 | Resumes in 2 s, or 4 s with two frozen | 21.5† and 63.6† s. 286,100 publishes failed, and 776 deliveries were still missing at the end | `c73dc6b` | missed |
| `liars`, 25,000 | No message over 6 s | 6.3† s | `c73dc6b` | missed |
| `flood` | Others' p99 under 100 ms | 352† ms in the worst 5 s | `c73dc6b` | missed |
| `blackout`, 15,000 | Acknowledgements within 5 s | 8 s after the power cut | `187a5e7` | missed |
| `catch-up`, 20,000 | At the head in 60 s, with the live p99 at most doubled | 35 s, and 6.1 times | `187a5e7` | missed |
| `retention`, 20,000 | Disk use flat, and at most 1.6 times the payload | Flat, at 2.14 times | `187a5e7` | missed |
| `backlog`, 20 GB | Half the speed of SHA-256 | 0.56 of it | `187a5e7` | met |
| The gateway, 40,000, without shared checks | p99 at most 5 ms more | 5.1 ms more in the one quiet pair. These runs stand unjudged, since a fault in the benchmark made the checker fail them | `1ec1ee5` | missed |

## With waves, against fd4d0370

These are of `ba544d2fa`, or of `489570aa3` where marked \*. [The final runs](the-final-runs.md) has the method. The first table is `peak` at 50,000 a second, and its first two rows are the medians and ranges of three runs in turn.

| | p50 in ms | p99 in ms | A node's CPU for a message, in µs | The clients' CPU for it, in µs |
|---|---|---|---|---|
| **Tallystick** | **19** (19 to 25) | **34** (34 to 61) | **44** (44 to 47) | **135** (135 to 141) |
| `fd4d0370` | 28 (27 to 43) | 51 (50 to 87) | 59 (58 to 60) | 160 (158 to 161) |
| Their ratio, and its target | 0.68 | 0.67, which misses 0.4 | 0.76, which misses 0.4 | 0.84, which misses 0.55 |
| Tallystick\*, on a calm host, and twice on a busy one | 20; 30 and 61 | 36; 62 and 140 | 46; 50 and 53 | 140; 148 and 154 |
| Kafka without syncs or TLS (`--target kafka`) | 424 | 831 | 54 | 259 |
| `baseline` (`03082e8f`) | Never | Never: 2.25 million publishes failed | | |
| The roofline | | | 14 to 20, in a skeleton | About 80, by estimate |

| Run | Result | `fd4d0370` | Target | |
|---|---|---|---|---|
| `peak`: the highest rate with a p99 of 50 ms | 50,000. At 60,000 the p99 is 67 ms | Under 50,000 | 120,000, of a roofline of 160,000 | missed |
| `peak` at 50,000 for 80 s, on disk\* | p99 1.7 s | 4 to 24 s | 50 ms | missed |
| `peak --scale 0.06`, all 17,200 clients, checks not shared, on disk | p99 358 ms, and the clients take 1,414 µs | 375 ms and 1,357 µs | 0.2 and 0.7 of those | missed |
| `quiet --scale 1`, checks not shared, on disk | p50 14 ms, and 0.85 cores a node | 14 ms and 1.1 cores | 0.6 and 0.45 of those | missed |
| The same at 20 messages a second, with [later code](every-pass-over-a-message.md#a-quiet-node) on two busy hosts | 0.23 cores in the third minute, and 0.14 from the fourth on | | 0.1 | missed |
| `firehose --scale 0.4`, all its clients | p50 16 ms, p99 27 ms and 16 µs. Kafka has 15, 233 and 33 | 18, 26 and 22 | 0.5 of Kafka's p50, and 0.35 of its CPU | missed |
| `firehose` on 20 cores, checks not shared: the highest rate with a p99 of 100 ms | 125,000. Fabric-X's best is 65,000, at 418 ms | 75,000 | 200,000 | missed |
| `large-beside-small`, unscaled\* | 1.3 times the calm p99 | 7 times | 2 times | met |
| `peak-wan --scale 0.1`\* | p99 154 ms, or 1.3 times [the floor](../docs/guides/benchmarks.md#the-floor) | | 1.15 times | missed |
| `peak --scale 0.2 --encrypted`, with [later code](a-second-replay.md#result) | 1.14 times the p99, 1.01 the nodes' CPU and 1.21 the clients' | | 1.3 times the p99 | met |

These are [the rig of six cores](every-pass-over-a-message.md#runs-on-32-cores), with the p50 and p99 in ms from one step of 4 s.

| Messages a second | 110,000 | 170,000 | 200,000 | 215,000 | Target |
|---|---|---|---|---|---|
| Two groups, as `--groups auto` proposes | 17, 34 | 48, 143 | 86, 189 | Falls behind | 250,000 at a p99 of 100 ms, missed |
| One group (`groups=1`), with earlier code and no trimming | 26, 53 | Falls behind at 140,000 | | | 160,000, missed |

These are the whole peak on separate machines, with eight of 4 cores for each member unless a row says otherwise.

| Run | Result | `fd4d0370` | Target | |
|---|---|---|---|---|
| `peak`, twice | p50 54 and 49 ms, p99 190 and 147 ms, and 45 µs | 74 ms, 1.3 s and 53 µs, beside two swamped load machines | p99 50 ms | missed |
| `pause`, twice: one frozen, and its return | The slowest message took 4.5 and 15.2 s | 6.5 s | 0.3 s | missed |
| Two frozen, and their return | 3.4 and 16.5 s | 19.1 s | 0.3 s | missed |
| `peak` with [41833d26b](where-the-time-goes.md), on hosts that took up to half of a machine | p50 164 ms, and p99 24 s. Acknowledgements had a p99 of 1.2 s | | p99 50 ms | missed |
| `pause`, likewise | No publish failed. The p99 was 32 s, and some subscribers fell behind the retention | | 1 s | missed |
| `peak` with [later code](where-the-time-goes.md#on-three-machines-of-8-cores-for-each-member), on three machines of 8 cores a member | Not held: 287,760 publishes failed. The tunnel was full, and three cores of eight were idle | | p99 60 ms | missed |
| The same at half the rate | p50 120 ms, and p99 336 ms. 073fec630 had 103 and 342 ms. With two groups in a node, on busier hosts, the p99 was 3.8 s | | | |
| `pause` there, at half the rate | It did not recover from the first freeze, and 138,935 publishes failed | | 1 s | missed |
| One group of 8 cores a node, at the earlier `1c19f6bcf`, three times | A typical second's p99 is 78 ms at 25,000, and 106 at 50,000 | 90 and 359 ms | 100,000 at 60 ms | missed |
