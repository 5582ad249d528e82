# Long histories, measured

Three targets were set for retention and catch-up. Each figure below is one run on one 32-core machine.
[docs/guides/benchmarks.md](../docs/guides/benchmarks.md) has the commands, and [docs/guides/sizing.md](../docs/guides/sizing.md) what follows for 30 days.

## Where they stand, after the work on speed

Commit 187a5e7, one run each with `tools/targets`. The machine was also building and testing, at low priority, on 10 of its cores.
The sections after this one are the first measurements, from before that work.

| Target | Measured | |
|---|---|---|
| Returning subscribers reach the head within 60 s (`catch-up.yaml`, 0.08) | 35.2 s, no violation | met |
| Brokers' memory within 1.5 times | 1.2 times | met |
| Live p99 within twice, in each 5 s | 6.1 times: 300 ms against 49, and over twice for 25 s | **missed** |
| 20 GB verified at half of SHA-256's speed | 56%: 777 MB/s in 512 MB. Cold, 626 MB/s, 87% of the disk's sequential speed | met |
| Disk flat over 11 cycles | The last third used 1.002 times the middle one | met |
| Disk at most 1.6 times the payload | 2.14 times the 20 s asked for. By the rule's margins about 26 s are kept, which gives about 1.65 | **missed** |

Live traffic suffers most when the 2,000 subscribers connect. Pacing their reads, halving that pace, and no pace at all gave much the
same p99 ([the-cost-of-a-delivery.md](the-cost-of-a-delivery.md)), so the next
thing to try is taking handshakes and first reads off the threads that serve live clients. The disk figure at so short a retention is mostly
margins and whole files. At 30 days those vanish, and what is left is the 1.35 bytes for each byte of sorted payload, or 1.62 unsorted.

## Two thousand subscribers return: partly met

`catch-up.yaml` with `--share-verification` and all 18,200 clients, while one member tampers. Both runs had no violation and nothing undelivered.

| | Target, at 0.08 | `--scale 0.08`, commit 7b8b098 | `--scale 0.04`, commit 054c6cd |
|---|---|---|---|
| Catch-up | 60 s | 61.7 s | 26.9 s |
| Live p99 before; in the worst 5 s | twice | 1.2 s; 37 s | 43 ms; 852 ms |
| Worst member's memory | 1.5 times | 6.3 GB at the peak | 2.5 GB before, 4.3 GB after |

At 0.08 the machine was saturated. At 0.04 it was not, and **live traffic still noticed**: p99 was 258 to 852 ms in each 5 s window while
the subscribers caught up. The subscribers that return share load processes and threads with the live ones, and the generator's own p99
lateness rose from about 3 to 36 ms, so the nodes' part in this is not isolated. Memory is resident size, which includes garbage. The group
that had been away longer than the retention was shown proven gaps over 151,985 messages.

For the 30 s after the load, with almost no traffic, the brokers still used 6 to 7 cores. Checkpoints that trim 6,000 partitions are the
likely cause. It was not profiled.

## One subscriber verifies 20 GB: just missed

`tally bench backlog`, commit 054c6cd, on a quiet machine. The subscriber's heap was 512 MB. Speeds are of payload.

| Payload | 2 GB | 20 GB |
|---|---|---|
| Warm page cache | 597 MB/s | 626 MB/s |
| SHA-256 on one core | 1,353 MB/s | 1,451 MB/s |
| Share of that; the target is 50% | 44% | **43%** |
| Cold page cache | 390 MB/s | 389 MB/s |
| The disk, read in sequence | 3,159 MB/s | 897 MB/s |
| Subscriber's CPU time, warm; its peak memory | 13 s; 464 MB | 91 s; 512 MB |
| Data folder | 3,429 MB | 28,302 MB |
| Node's restart, cold | 2.2 s | 3.0 s |
| Node's heap after a collection | 64 MB | 68 MB |
| Node's open files after the restart; after both reads | 116; 161 | 117; 369 |

It has since become faster: see [catching-up-in-the-client.md](catching-up-in-the-client.md).

The subscriber uses nearly three cores for this. On a busy machine it reached only 83 MB/s, and a profile there showed its helper threads mostly
hashing. The disk is virtual, and its host's cache evidently served the smaller sample, so "cold" means
only that this machine's cache was. Open files rise to the limits of two caches, of 256 each.

Each further byte of payload took 1.35 bytes of disk.

## Eleven retention cycles: flat

`retention.yaml --scale 0.5`, commit 264d650: 10,000 messages of 1 KiB a second, kept for 20 s. No violation, and nothing undelivered.

| Seconds | 40 to 60 | 80 to 100 | 120 to 140 | 160 to 180 | 200 to 220 |
|---|---|---|---|---|---|
| A member's disk, mean | 731 MB | 731 MB | 748 MB | 741 MB | 754 MB |
| The most on any member | 789 MB | 822 MB | 846 MB | 826 MB | 826 MB |

The journal is a fixed 450 MB. The rest is about 300 MB on average and 396 MB at the worst moment. Twenty seconds of payload are 195 MB, which gives
1.5 and 2.0 times. But so short a retention is mostly margins: by the protocol's rule a message stays for about 26 s, and against those 254 MB the
worst moment is 1.56 times. So the target of 1.6 is met for what is kept, and missed at the peaks for what was asked to be kept.

One node's heap after a collection was 82, 117 and 105 MB at 58, 129 and 200 s, with 209, 210 and 211 open files. Resident memory did not level off:
it crept from about 1.3 to 2.5 GB on the members that were left alone, and 2.9 GB on the worst. Forcing a collection brought it down to under 1 GB,
so it is the collector taking room that it is allowed.
