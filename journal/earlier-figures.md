# Earlier figures

These tables stood in [performance.md](../docs/performance.md) until [the final runs](the-final-runs.md) replaced them. Each result names its commit.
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
