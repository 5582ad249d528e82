# Every run on one machine

This page keeps every run of the targets on one machine, the worse ones too, and says why the misses came about.
[performance.md](../docs/performance.md) has the current results in short, and [benchmarks.md](../docs/guides/benchmarks.md#what-the-figures-mean) says what each figure means.
`tools/targets plot` writes the part under [Results](#results).

## Summary

**On one machine most targets are missed.** At 50,000 messages a second, with 2% of the clients, the p99 is 30 to 57 ms until the
seven brokers have written about 17 GB to their one disk. Then the disk slows to less than they write, and the p99 rises to seconds.
[On separate machines](runs-on-separate-machines.md) the whole peak is carried.

`peak` and the gateway were measured at commit `1ec1ee5`, and `all-clients`, `pause`, `liars` and `flood` at `c73dc6b`. "Before" is `187a5e7`.
A † marks a run whose cores waited 300 s or more in all for a busy host. Such runs count, but say little about the code.

| Workload | Target | Now, every run | Before | |
|---|---|---|---|---|
| `peak` | p99 at most 125 ms, a fifth of Kafka's | 10.6, 10.4, 37.5† s, the last with 24,610 failed publishes. Kafka: 832 ms, 623 ms, 11.5† s | 23.5, 26.0, 10.0 s. Kafka: 750, 672, 651 ms | missed |
| | Broker CPU at most half of Kafka's | 723, 687, 511† s. Kafka: 1,216, 1,221, 799† s | 739, 766, 847 s. Kafka: 1,157, 1,214, 1,176 s | missed |
| `rate` | 160,000 a second or more (20 times synced Kafka's), and 77,900 (half the disk's) | Not run again | 20,000 held (29 ms). 35,000 did not (9.0 s, and 2.3 s at `78c8734`) | missed |
| `all-clients` | p99 at most 50 ms | 18.9†, 14.2† s, and 1.6 s at `5777506` on another busy host | 23.1 s. At 20,000 a second: 107† ms | missed |
| | 2,048 MB a node | 2,053†, 1,982†, 1,931 MB | 4,003 MB. At 20,000 a second: 1,738† | met twice in three |
| `firehose` | p99 at most Kafka's | 5.3 s, without shared verification. Kafka was not run again | 11.5, 23.1, 21.9† s. Kafka: 287, 311, 254 ms | missed |
| | Broker CPU at most Kafka's | 307 s, in that run | 281, 221, 294† s, while falling behind. Kafka: 645, 596, 580 s | met |
| `peak-wan` | p99 at most 173 ms, 1.5 times the floor | Not run again | 8.3 s | missed |
| `hot-partition` | p99 at most 250 ms at 40,000 a second | Not run again | 126, 131 ms | met |
| `pause` | Resumes in 2 s, or 4 s with two frozen | 21.5† and 63.6† s. **286,100 publishes failed, and 776 deliveries of acknowledged messages were still missing at the end** | 12.6 and 23.9 s. 87,030 failed or were not delivered | missed |
| | Memory bounded | 1.24† times | 2.07 times | met |
| `flood` | Others' p99 under 100 ms | 352† ms in the worst 5 s | 1.6 s | missed |
| | The flood's rate holds | Its worst second is 0.75† of its median of 83,600 | 0.25 of 139,700 | met |
| `liars` | No message over 6 s | 6.3† s | 12.2 s, and 2.1 s at `78c8734` | missed |
| | p99 within 1.5 times from 10 s on | 1.6† times in the last lie, and under 1 in the rest, but "normal" was about 1 s | 27 times, and 11 at `78c8734` | missed |
| | Spam deposes nobody | Nobody† | Nobody | met |
| `blackout` | Acknowledgements within 5 s; the storm clears | Not run again | 2 s after the split, 8 s after the power cut (starting the nodes included), 1 s after the wipe. It clears | missed |
| `client-cpu` | As low as P1 to P3 allow | Not run again | 2,230 µs for a message and its four deliveries, nearly all of it signature checks | not reduced |
| Signatures | None per message at the brokers | No publisher's signature is checked. Envelopes are, at a rate that does not grow with the load | The same | met |
| No fault | No leader changes | None in 14 runs, overloaded ones included | 9 to 4,811 in 6 of 14 runs | met |

### The gateway

`./tally bench workloads/firehose.yaml --scale 0.16 --target gateway`, in turn with `--target tallystick`. Verification is not shared.

| | Target | Own client | Kafka's client and the gateway | |
|---|---|---|---|---|
| p99 at 40,000 a second | At most 5 ms more | 57.3†, 41.5†, 23.6 ms | 70.7†, 31.1, 28.7 ms | just missed: 5.1 ms in the one quiet pair |
| Clients' CPU for a message, the gateway's included | | 84†, 87†, 85 µs | 127†, 135, 120 µs | |
| p50 and p99 at 100,000 a second (scale 0.4) | 70% of the throughput | 84 ms, 5.3 s | 4.1 s, 20.8 s | not shown |

At 100,000 a second both delivered every message, but both outran the disk, so neither's highest rate is known. The gateway's delay was not profiled.
**The checker failed all four gateway runs.** The benchmark read members back with publisher IDs and chain hashes that Kafka's clients never see.
That was mended in `db59818`, and a small run was then clean. These four were not repeated, so they stand unjudged.

### Why the misses

- **One disk takes seven copies** (`peak`, `rate`, `firehose`, `peak-wan`). In the two quiet runs of `peak`, the p99 left 57 ms just as the disk
  went from 550 MB/s at 0.3 ms a write to 350-470 MB/s at 29 to 52 ms. That lasted 30 s, with half of the cores idle. We
  [packed the journal](packing-the-journal.md), [took checkpoints off the appending thread](never-standing-still.md) and
  [stopped an overload from feeding itself](an-overload-that-does-not-feed-itself.md). So, without a fault, leaders now stay, and nodes stay near 2 GiB. But the payload alone
  is 364 MB/s. A disk for each member would close it. [More](when-the-disk-slows-down.md).
- **Brokers' CPU** is 0.56 to 0.64 of Kafka's in the same pair. [The profile is flat](where-the-brokers-cpu-goes.md): serving clients, the replica, hashing and TLS, the store.
  A quarter of the voting beats saved an eighth, and more than doubled the delay. Flat arrays for partitions' state and fewer threads might save 2.4 cores of 15.5.
- **`all-clients` needs nearly every core.** Both runs were seconds behind from the start, while the disk was still fast, with 81 to 86% of the machine busy. We blame the host, but have no quiet
  run of this commit. On a machine whose host took 1 to 2 cores, 28 s runs of `5777506` and `9a236ed` in turn had 868 and 475 ms against 860 and 754, for the same CPU.
  Nearly the same code as `9a236ed` had 81 ms, 2.4 s and 1.1 s [on a quiet host](where-the-brokers-cpu-goes.md). Earlier, on a quiet machine with the data in memory, the p99 was 49 to 52 ms, and 35 to 40 in the best seconds.
  [Other collectors](choosing-a-collector.md) have shorter pauses for 10% more CPU or worse. Fewer surviving objects would shorten G1's.
- **`pause` was 5 s behind before any member froze**, so it shows faults on top of an overload. It did not recover while the load lasted, and changed leaders 14,390 times.
  The checker found no violation. We did not trace the 776 missing deliveries. At scale 0.08 a shortened run
  [resumed in 0.8 and 0.7 s](a-frozen-member-in-a-third-of-a-second.md), with the others' p99 at 1.6 and 1.7 times. Much of that burst is code that runs for the first time,
  so rehearsing a failover as a node starts is the next step.
- **`liars`** had a p99 of 0.4 to 1.5 s before the first lie, where a quiet machine had about 40 ms, and its disk was fast throughout. It needs a quiet run.
- **`flood`.** The others' p99 went from 25 ms to about 100 while the flood wrote 700 MB/s, and to 190 to 350 once the disk's writes took 4 to 9 ms.
  It was not profiled. The flood uses up the disk that all share, which a lower limit on the flooder's rate should prevent.
- **`blackout`.** A later, shortened run [took 6 s](a-frozen-member-in-a-third-of-a-second.md#after-a-power-cut), 3 of them before a node listens. An ahead-of-time cache of classes should shorten that.

## How to read them

The figures are from virtual machines of one kind, with 32 cores and one disk, which holds the seven brokers and every client.
Each run is judged by the checker. [benchmarks.md](../docs/guides/benchmarks.md) says how a run is made, and
[the journal](running-kafka-beside-it.md) how Kafka is tuned. For the newer runs, most of a fresh machine's memory was touched first, the disk was left
idle for 12 s between runs, and no run is left out. For the older ones, each machine began with one short run that was thrown away.
Only `peak`, the older `firehose` and the gateway's delay have the three runs that the targets ask for.

- **The tables below mix commits.** Targets that were not run again keep their older runs. [The data file](../docs/performance/runs.txt) names each run's commit, and keeps the superseded ones as comments.
  `blackout`, `client-cpu`, the first older `liars` and the [targets for long histories](long-histories-measured.md) ran on a machine that was also building.
- **The disk slows down.** It takes 750 to 1,100 MB/s at first. After 10 to 25 GB of fresh writes it takes 300 to 500 MB/s,
  and later recovers. The brokers write about 550 MB/s at 50,000 messages a second. Kafka without syncs does not wait for the disk. The line for the disk's own
  speed was measured earlier.
- **The host has other tenants.** In a quiet run the cores wait under 45 s in all for it, and in those marked † 310 to 1,610 s. Kafka's p99 rose from under 1 s to 11.5 s in such a run.
  That run also used the least CPU, so it sets the table's limit of 399 s. The quiet ones would set 608 s, which our quiet runs miss too.
- **Some history is never sorted.** Above about 21,000 messages a second (35,000 at `187a5e7`), seven nodes on one disk
  [write history once](../docs/reference/storage.md#large-batches-are-written-once) and put off sorting it. At the benchmarks' short retention such
  history expires unsorted, so those runs never pay for the sorting. It is also why 35,000 a second then wrote more (740 MB/s) than
  50,000. The `backlog` target reads sorted history.
- **Synced Kafka's highest rate is only bounded from below.** Its p99 is 23.5 s at both 4,000 and 8,000 a second. At 32,000 it
  loses nothing and its backlog does not grow, but its p99 is 38.5 s. We count a rate as sustained only with a p99 of at most
  30 s, which puts the bar at 160,000 or more. Without that cut the bar is at least 640,000.
- **Kafka's `linger.ms=80` was tuned at 50,000 messages a second**, and may not be its best at other rates.

## Results

Each cell lists every run, the worse ones too. A figure in bold misses its target. `ours` is this code, `old` an earlier commit,
`kafka` is Kafka without syncs or TLS, and `kafka-fsync` syncs every append. The plots show the warm-up too, mostly 20 s.

<!-- Written by tools/targets plot, from here. -->

### peak

`./tally bench workloads/peak.yaml --scale 0.2 --client-scale 0.02 --share-verification`

| Figure | Target | ours | kafka |
|---|---|---|---|
| `p99_ms` | at most 124.5 (0.2 of Kafka's best) | **10600**, **10400**, **37500** | 832, 623, 11500 |
| `broker_cpu_s` | at most 399.3 (0.5 of Kafka's best) | **723**, **687**, **511** | 1220, 1220, 799 |
| `leader_changes` | at most 0 | 0, 0, 0 | 0, 0, 0 |
| `failed` | at most 0 | 0, 0, **24600** | 0, 0, 0 |
| `rate` |  | 50000, 50000, 49600 | 50000, 50000, 50000 |
| `p50_ms` |  | 766, 506, 3030 | 375, 279, 1290 |
| `per_cpu_s` |  | 4150, 4360, 5820 | 2470, 2460, 3760 |
| `client_us` |  | 94.1, 89.7, 67.4 | 188, 188, 102 |
| `checks` |  | 0.16, 0.206, 0.0845 | 0, 0, 0 |
| `signings` |  | 0.0266, 0.0343, 0.0141 | 0, 0, 0 |
| `rss_mb` |  | 1890, 1850, 1870 | 4450, 4440, 4480 |

Met in 0 of our 3 runs, at scale 0.2.

![peak](../docs/performance/peak.svg)

### rate

`./tally bench workloads/peak.yaml --client-scale 0.02 --share-verification`

| Side | `scale` | `rate` | `p50_ms` | `p99_ms` | `growth` | `failed` | `leader_changes` | Held |
|---|---|---|---|---|---|---|---|---|
| kafka-fsync | 0.016 | 4000 | 13200 | 23600 | 0.88 | 0 | 0 | yes |
| kafka-fsync | 0.032 | 8010 | 13200 | 23500 | 1.13 | 0 | 0 | yes |
| ours | 0.14 | 35000 | 89.6 | 9040 | 1.95 | 0 | 1070 | no |
| kafka-fsync | 0.128 | 32000 | 18500 | 38500 | 0.752 | 0 | 0 | no |
| ours | 0.08 | 20000 | 19.6 | 29.4 | 1.13 | 0 | 0 | yes |
| ours | 0.14 | 35000 | 35.6 | 2260 | 8.41 | 0 | 4640 | no |

Our highest rate: 20000 messages a second.

- Target: at least 160100 (20 times synced Kafka's). **Not met**.
- Target: at least 77900 (half of the disk's best, appending). **Not met**.
- Target: at least 95850 (half of the disk's best, overwriting). **Not met**.

![rate-latency](../docs/performance/rate-latency.svg)

![rate-cost](../docs/performance/rate-cost.svg)

### all-clients

`./tally bench workloads/peak.yaml --scale 0.2 --share-verification`

| Figure | Target | ours |
|---|---|---|
| `p99_ms` | at most 50 | **18900**, **14200** |
| `rss_mb` | at most 2048 | **2050**, 1980 |
| `leader_changes` | at most 0 | 0, 0 |
| `rate` |  | 50000, 50000 |
| `p50_ms` |  | 2800, 2410 |
| `per_cpu_s` |  | 2390, 2900 |
| `client_us` |  | 217, 184 |
| `checks` |  | 0.0744, 0.0731 |
| `signings` |  | 0.0123, 0.012 |

Met in 0 of our 2 runs, at scale 0.2.

![all-clients](../docs/performance/all-clients.svg)

### client-cpu

`./tally bench workloads/peak.yaml --scale 0.02`

| Figure | Target | ours |
|---|---|---|
| `leader_changes` | at most 0 | 0 |
| `rate` |  | 4990 |
| `p50_ms` |  | 29.2 |
| `p99_ms` |  | 53.5 |
| `per_cpu_s` |  | 568 |
| `client_us` |  | 2230 |
| `checks` |  | 2.53 |
| `signings` |  | 0.401 |
| `rss_mb` |  | 1490 |

Met in 1 of our 1 runs, at scale 0.02.

![client-cpu](../docs/performance/client-cpu.svg)

### firehose

`./tally bench workloads/firehose.yaml --scale 0.4 --share-verification`

| Figure | Target | ours | kafka |
|---|---|---|---|
| `p99_ms` | at most 254 (1 of Kafka's best) | **11500**, **23100**, **21900** | 287, 311, 254 |
| `broker_cpu_s` | at most 579.9 (1 of Kafka's best) | 281, 221, 294 | 645, 596, 580 |
| `leader_changes` | at most 0 | **9**, 0, **9** | 0, 0, 0 |
| `rate` |  | 101000, 101000, 101000 | 101000, 101000, 101000 |
| `p50_ms` |  | 696, 3020, 2690 | 18.2, 21.4, 24.7 |
| `per_cpu_s` |  | 10700, 13700, 10300 | 4670, 5060, 5200 |
| `client_us` |  | 25.3, 21.7, 25 | 48.2, 48.4, 48.3 |
| `checks` |  | 0.0492, 0.0464, 0.0433 | 0, 0, 0 |
| `signings` |  | 0.00813, 0.00774, 0.00704 | 0, 0, 0 |
| `rss_mb` |  | 1870, 1670, 1820 | 4620, 4590, 4590 |

Met in 0 of our 3 runs, at scale 0.4.

![firehose](../docs/performance/firehose.svg)

### peak-wan

`./tally bench workloads/peak-wan.yaml --scale 0.2 --share-verification`

| Figure | Target | ours |
|---|---|---|
| `over_floor` | at most 1.5 | **71.7** |
| `leader_changes` | at most 0 | 0 |
| `rate` |  | 50000 |
| `p50_ms` |  | 235 |
| `p99_ms` |  | 8260 |
| `per_cpu_s` |  | 2600 |
| `client_us` |  | 180 |
| `checks` |  | 0.14 |
| `signings` |  | 0.0231 |
| `rss_mb` |  | 2980 |
| `floor_ms` |  | 115 |

Met in 0 of our 1 runs, at scale 0.2.

![peak-wan](../docs/performance/peak-wan.svg)

### hot-partition

`./tally bench workloads/hot-partition.yaml --share-verification`

| Figure | Target | ours |
|---|---|---|
| `p99_ms` | at most 250 | 126, 131 |
| `leader_changes` | at most 0 | 0, 0 |
| `rate` |  | 40300, 40300 |
| `p50_ms` |  | 118, 121 |
| `per_cpu_s` |  | 6970, 6510 |
| `client_us` |  | 32.6, 35 |
| `checks` |  | 0.328, 0.283 |
| `signings` |  | 0.0546, 0.0471 |
| `rss_mb` |  | 1250, 1220 |
| `floor_ms` |  | 103, 103 |

Met in 2 of our 2 runs, at scale 1.

![hot-partition](../docs/performance/hot-partition.svg)

### pause

`./tally bench workloads/pause.yaml --scale 0.2 --share-verification`

| Figure | Target | ours |
|---|---|---|
| `resume_one_ms` | at most 2000 | **21500** |
| `resume_two_ms` | at most 4000 | **63600** |
| `memory_ratio` | at most 1.5 | 1.24 |
| `failed` | at most 0 | **286000** |
| `undelivered` | at most 0 | **776** |
| `rate` |  | 47800 |
| `p50_ms` |  | 9960 |
| `p99_ms` |  | inf |
| `per_cpu_s` |  | 2530 |
| `client_us` |  | 221 |
| `checks` |  | 0.0291 |
| `signings` |  | 0.00319 |
| `rss_mb` |  | 2330 |

Met in 0 of our 1 runs, at scale 0.2.

![pause](../docs/performance/pause.svg)

### liars

`./tally bench workloads/liars.yaml --scale 0.1 --share-verification`

| Figure | Target | ours |
|---|---|---|
| `max_ms` | at most 6000 | **6260** |
| `settled_ratio` | at most 1.5 | **1.61** |
| `deposed` | at most 0 | 0 |
| `rate` |  | 25000 |
| `p50_ms` |  | 247 |
| `p99_ms` |  | 1840 |
| `per_cpu_s` |  | 1600 |
| `client_us` |  | 348 |
| `checks` |  | 0.165 |
| `signings` |  | 0.0251 |
| `rss_mb` |  | 1910 |

Met in 0 of our 1 runs, at scale 0.1.

![liars](../docs/performance/liars.svg)

### blackout

`./tally bench workloads/blackout.yaml --scale 0.1 --share-verification`

| Figure | Target | ours |
|---|---|---|
| `resume_s` | at most 5 | **8** |
| `cleared_ratio` | at most 2 | 0.994 |
| `rate` |  | 15000 |
| `p50_ms` |  | 111 |
| `p99_ms` |  | 19500 |
| `per_cpu_s` |  | 1340 |
| `client_us` |  | 356 |
| `checks` |  | 0.413 |
| `signings` |  | 0.0563 |
| `rss_mb` |  | 2500 |

Met in 0 of our 1 runs, at scale 0.1.

![blackout](../docs/performance/blackout.svg)

### flood

`./tally bench workloads/flood.yaml --scale 0.25 --share-verification`

| Figure | Target | ours |
|---|---|---|
| `others_worst_ms` | at most 100 | **352** |
| `flood_dip` | at least 0.5 | 0.749 |
| `leader_changes` | at most 0 | 0 |
| `rate` |  | 47600 |
| `p50_ms` |  | 62.2 |
| `p99_ms` |  | 283 |
| `per_cpu_s` |  | 3620 |
| `client_us` |  | 117 |
| `checks` |  | 0.217 |
| `signings` |  | 0.0344 |
| `rss_mb` |  | 1780 |
| `flood_rate` |  | 83600 |

Met in 0 of our 1 runs, at scale 0.25.

![flood](../docs/performance/flood.svg)

### catch-up

`./tally bench workloads/catch-up.yaml --scale 0.08 --share-verification`

| Figure | Target | ours |
|---|---|---|
| `catch_up_s` | at most 60 | 35.2 |
| `live_ratio` | at most 2 | **6.13** |
| `memory_ratio` | at most 1.5 | 1.2 |
| `rate` |  | 20000 |
| `p50_ms` |  | 39.4 |
| `p99_ms` |  | 159 |
| `per_cpu_s` |  | 1780 |
| `client_us` |  | 288 |
| `checks` |  | 0.418 |
| `signings` |  | 0.0691 |
| `rss_mb` |  | 1950 |

Met in 0 of our 1 runs, at scale 0.08.

![catch-up](../docs/performance/catch-up.svg)

### retention

`./tally bench workloads/retention.yaml --share-verification`

| Figure | Target | ours |
|---|---|---|
| `disk_growth` | at most 1.1 | 1 |
| `disk_ratio` | at most 1.6 | **2.14** |
| `rate` |  | 20000 |
| `p50_ms` |  | 21.3 |
| `p99_ms` |  | 35.8 |
| `per_cpu_s` |  | 2190 |
| `client_us` |  | 151 |
| `checks` |  | 0.52 |
| `signings` |  | 0.0867 |
| `rss_mb` |  | 1430 |

Met in 0 of our 1 runs, at scale 1.

![retention](../docs/performance/retention.svg)

### backlog

`./tally bench backlog --gb 20`

| Figure | Target | ours |
|---|---|---|
| `of_sha256` | at least 0.5 | 0.563 |
| `rss_mb` |  | 512 |
| `warm_mb_s` |  | 777 |
| `cold_mb_s` |  | 626 |
| `of_disk` |  | 0.873 |

Met in 1 of our 1 runs.

<!-- To here. -->

## Before and after waves, with the data in memory

With the data in memory, `7179d021` is no faster than `fd4d0370`. They ran in turn, with `./tally bench workloads/peak.yaml --scale 0.2 --client-scale 0.1 --share-verification --skip-read-back --out /dev/shm/out`.

| `peak`, 50,000 a second | `fd4d0370` | `7179d021` |
|---|---|---|
| p99 in ms | 3,750†, 62 and 65 | 76†, 98† and 64 |
| A node's CPU for a message, in µs | 54†, 56 and 56 | 56†, 54† and 57 |

`9ccd9f35` has waves, flat batches, the store's new layout and one frame for a wave. Its runs are in [earlier-figures](earlier-figures.md#on-one-machine).
Of a node's 41 µs, the clients' thread took 9.2, the replica's 8.1, incoming data 6.1, votes 6.1, the disk 3.2, the store 2.2, outgoing data 2.1, clients' reads 1.3 and views 1.1.
A node allocated 5.9 KB for a message, and the clients 31 KB. The stages took 0.3 ms to take in, 7.3 to propose, 3.5 to prepare, 1.3 to commit, 1.3 to certify and 0.9 to acknowledge.

## The peak at `a8851c832`, on a busy host

`peak` ran at 50,000 messages a second for 55 s, of which 25 were warm-up, in memory, with a tenth of the clients and shared checks. The commits took turns on 32 cores of an AMD EPYC of family 25, and no node used the start cache.

| Three runs each | `fd4d0370` | `a8851c832` |
|---|---|---|
| p50 in ms | 130, 264 and 54 | 46, 24 and 36 |
| p99 in ms | 4,880, 17,000 and 100 | 91, 47 and 70 |
| Failed publishes | 0, 4,395 and 0 | None |
| A node's CPU for a message, in µs | 50, 48 and 52 | 45, 45 and 48 |
| The clients' CPU for a message, in µs | 149, 141 and 155 | 144, 142 and 150 |
| Seconds that the cores waited for the host, where under 20 is calm | 253, 368 and 68 | 242, 20 and 132 |

The host spoiled five of the six runs, so they replace no figure. The newer code had less delay in every pair, but its one calm run is worse than the 37 ms and 41 µs of `9ccd9f35` on another virtual machine.
[Later runs in turn](the-final-runs.md#the-machines) showed that the machine makes that difference.
