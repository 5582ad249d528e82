# The final runs on one machine

These are the runs behind the figures of `ba544d2fa` and `489570aa3` in [performance.md](../docs/performance.md#on-one-machine). None had a violation. None had a failed publish or an undelivered message, but for that of `baseline`.

## The machines

Each series had a fresh virtual machine with 32 cores of an AMD EPYC of family 25. Most of its memory was touched first, and the start cache was made. *Wait* is the seconds that its cores waited for the host, where under 20 is calm.
Unless a row says otherwise, a run is `./tally bench` of `peak.yaml` for 55 s, of which 25 are warm-up, with `--scale 0.2 --client-scale 0.1 --share-verification --skip-read-back --out /dev/shm/out`.

We had feared a regression, since `9ccd9f35` once took 41 µs a message and later code 45. That was a wrong guess: in series 1 both take 47. Compare figures only within a series.

## The peak

| Series | Commit | p50 | p99 | Slowest | A node's µs | The clients' µs | Wait |
|---|---|---|---|---|---|---|---|
| 1 | `9ccd9f35` | 29.8 | 65.0 | 158 | 49.3 | 142 | 115 |
| 1 | `1c19f6bcf` | 21.2 | 40.4 | 95 | 48.4 | 145 | 14 |
| 1 | `9ccd9f35` | 20.4 | 39.9 | 90 | 46.8 | 134 | 3 |
| 1 | `1c19f6bcf` | 19.8 | 36.9 | 76 | 47.2 | 141 | 8 |
| 1 | `1c19f6bcf`, for 80 s under the profiler | 20.1 | 37.9 | 82 | 45.1 | 140 | 3 |
| 2 | Kafka without syncs | 424 | 831 | 1,327 | 53.8 | 259 | 2 |
| 2 | `03082e8f`, the `baseline`, with its read-back | Never | Never | Never | | | 4 |
| 3 | `fd4d0370` | 43.0 | 86.5 | 177 | 57.8 | 160 | 65 |
| 3 | `ba544d2fa` | 24.7 | 61.2 | 138 | 46.8 | 141 | 129 |
| 3 | `fd4d0370` | 27.1 | 50.2 | 130 | 58.6 | 158 | 5 |
| 3 | `ba544d2fa` | 18.9 | 34.3 | 63 | 44.0 | 135 | 1 |
| 3 | `fd4d0370` | 27.8 | 51.2 | 94 | 59.7 | 161 | 1 |
| 3 | `ba544d2fa` | 18.8 | 34.0 | 64 | 44.3 | 135 | 1 |
| 3 | `ba544d2fa` with `--encrypted` | 21.4 | 179 | 934 | 45.5 | 186 | 1 |
| 5 | `489570aa3` | 61.4 | 140 | 334 | 52.6 | 154 | 114 |
| 6 | `ba544d2fa` | 50.4 | 103 | 186 | 46.0 | 142 | 330 |
| 6 | `489570aa3` | 30.1 | 62.0 | 123 | 49.5 | 148 | 154 |
| 6 | `ba544d2fa` | 20.7 | 38.1 | 80 | 47.5 | 142 | 12 |
| 6 | `489570aa3` | 19.7 | 36.1 | 80 | 46.4 | 140 | 1 |

Series 5 looked like a regression, so series 6 ran its commit in turn with the one before. It shows none at the peak. The other figures of series 5 may also have suffered from its host, and were not repeated.

The `baseline` collapsed: 2,253,636 publishes failed, 521 deliveries were missing, and leaders changed 15,044 times. The report flagged the generator there, for Kafka, with encryption, in series 5 and in the first run of series 6.
With encryption the nodes' stages were as quick as without, so its tail arises in the clients. They allocated 63 KB for a message and not 30. The cause was not traced.

Of a node's 44 µs, the clients' threads took 9.6, the replica's 9.3, votes 6.4, incoming data 6.1, the disk 3.4, the store 3.2, outgoing data 2.0, clients' reads 1.8 and the compilers 1.5.

## The other shapes

Series 4 is of `ba544d2fa`, and series 5 of `489570aa3`. The options replace the scales and the sharing above, and *shared* stands for `--share-verification`.

| Series | Run | Seconds, and warm-up | p50 | p99 | A node's µs | The clients' µs | Wait |
|---|---|---|---|---|---|---|---|
| 4 | `peak --client-scale 0.1` in steps, shared | 60, 20 | 39.7 | 152 | 38.6 | 142 | 8 |
| 4 | `firehose` in steps, under `taskset -c 0-19` | 55, 15 | 30.2 | 126 | 15.5 | 46 | 0 |
| 4 | `firehose --scale 0.4`, shared | 45, 15 | 16.2 | 26.5 | 16.1 | 26 | 0 |
| 4 | `firehose --scale 0.4 --target kafka` | 45, 15 | 14.8 | 233 | 32.7 | 56 | 1 |
| 4 | `quiet --client-scale 0.1`, on disk | 50, 30 | 14.3 | 24.7 | 338 | 1,911 | 0 |
| 4 | `peak --scale 0.06`, on disk | 55, 25 | 84.0 | 358 | 100 | 1,414 | 2 |
| 5 | `large-beside-small`, shared | 45, 15 | 12.9 | 22.0 calm, and 29.4 beside | 203 | 346 | 0 |
| 5 | `peak --scale 0.1 --client-scale 0.1`, shared | 45, 25 | 15.4 | 26.1 | 67.7 | 188 | 1 |
| 5 | The same with `--encrypted` | 45, 25 | 15.4 | 27.6 | 65.6 | 217 | 0 |
| 5 | `peak-wan --scale 0.1 --client-scale 0.1`, shared | 45, 25 | 127 | 154, over a floor of 118 | 113 | 262 | 28 |
| 5 | `quiet --scale 0.008 --client-scale 0.1`, on disk | 40, 20 | 13.2 | 27.4 | 0.33 cores, a fifth of it compiling | | 0 |
| 5 | `peak --scale 0.2 --client-scale 0.1`, shared, on disk | 80, 20 | 53.5 | 1,745 | 49.9 | 152 | 11 |

The report flagged the generator in both runs with steps, for Kafka, and with all clients, where the machine was 91% busy. In the last run the p99 of 5 s was 79 to 142 ms, but for a stall from second 50 to 65.

Each step lasted 10 s. These are the p99s of its two halves.

| `peak` | 50,000: 48 and 38 | 60,000: 55 and 67 | 70,000: 75 and 89 | 80,000: 119 and 204 |
|---|---|---|---|---|
| `firehose` on 20 cores | 75,000: 36 and 31 | 100,000: 49 and 39 | 125,000: 70 and 85 | 150,000: 160 and 144 |

The plot has the worse half. Its figures for Fabric-X are the best of earlier trials of its orderer 1.0.0, with seven parties on 20 cores, TLS and data in memory. *Packed* puts 32 messages into each of its envelopes. It checked no sender in those trials.

## Frozen members

These are the five runs of `tools/fault-run pause`, in ms. [The other faults](what-a-failure-costs.md) ran once each, in series 3 and 4.

| Series | Calm p99 | Slowest with one frozen | At its return | With two | At their return | Others' p99 before, and at worst | Wait |
|---|---|---|---|---|---|---|---|
| 3 | 61 | 479 | 264 | 498 | 565 | 57, 141 | 0 |
| 5 | 135 | 1,180 | 2,392 | 680 | 725 | 133, 1,303 | 54 |
| 5 | 84 | 565 | 393 | 586 | 266 | 86, 176 | 5 |
| 5 | 73 | 410 | 424 | 864 | 635 | 71, 346 | 2 |
| 5 | 171 | 877 | 872 | 840 | 1,753 | 170, 1,245 | 29 |

## The whole workloads, read back

`peak.yaml`, `pause.yaml` and `liars.yaml` also ran at their full length at `ba544d2fa`, with `--scale 0.01 --client-scale 0.02 --share-verification` and the read-back. Every fault fired.
They shared 14 overloaded cores with other work, so their slowest messages took 2.2, 24 and 21 s, and they say nothing about speed.
