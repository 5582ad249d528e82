# Cold history and growth, against their targets

[The first figures](cold-history.md#speed) missed four targets, mostly for causes that nobody knew. Each figure here is one run, with a folder in memory as the store.

| Row | Target | Figure | | The measured cause of a miss |
|---|---|---|---|---|
| Bytes kept for a byte of 1 KiB payloads | 1.15 | 1.114 (A) | met | |
| An empty disk votes again | 60 s | 33 s at 15,000 a second, in the first measurements | met | |
| The same with ten times the history | No later | 20.1 and 21.3 s after the node noticed its loss. Counted from the wipe, the second was 2 s sooner (B) | met, at 5,000 a second | |
| Heap, index and restart, with 30 days over 3 | 1.2 times | 24.0 over 24.8 MB, 1.1 over 1.0 MB, and 2.42 over 2.25 s (C) | met | |
| One subscriber verifies 20 GB in a heap of 512 MB | 500 MB/s | 487 MB/s. With 12 GB, 530 and 438 (A) | **missed** by 3% | Node and subscriber each take 5 to 6 CPU seconds a GB, and shared 10 cores. No thread was full, and the miss is smaller than the spread between two reads. |
| Returning subscribers are back, while one member tampers | 60 s | 5.4 s (D) | met | |
| The live p99 meanwhile | 1.25 times | 5.2 times, 121 ms against 23, for one window of 5 s. It is 1.07 times in the next (D) | **missed** | Threads wait for a core, [because the return runs flat out](#the-return). From the disk alone it is 2.8 times. |
| Uploading and reading back | 6 CPU seconds a GB | 6.4 over 300 partitions, and 8.1 over 1,000 (A). Under load, with uploads every 10 s from 6,000 partitions, 24 (D) | **missed** | Hashing and the kernel's copies. [Small segments](#the-cost-of-uploading) add the rest. |
| The calm p99 while uploading | 1.1 times | 1.17 times, 22.9 ms against 19.5 (D) | **missed** | With uploads every 10 s the nodes used 32% more CPU, and waited 48% longer for a core. The default of 300 s was not run. |
| A small receipt after 5,000 changes of keys | 5 KB, 5 ms | [3,380 bytes, and 0.31 ms](any-number-of-changes.md#receipts). The second verifier takes 4.5 ms | met | |

- **A** is `tally bench backlog --cold keepSeconds=1,uploadSeconds=1`, with `--gb 20 --partitions 1000` and with `--gb 12 --partitions 300`. It had 10 cores of a busy machine, and the node was sized as for 32.
- **B** is `tools/cold-bench` with `cold-wipe.yaml --scale 0.02 --client-scale 0.03 --cold keepSeconds=2,uploadSeconds=10,segmentKib=1024`, on those cores. The node fetched 179 and 207 MiB.
- **C** is `tally bench backlog --gb 1.5 --days 30 --partitions 100`, with the settings of A and `segmentKib=16`, and a tenth of that. Every fourth day the index is 1.9 to 2.0 MB, from the first such day to the last.
- **D** is `tools/cold-bench` with `cold-return.yaml --scale 0.06 --client-scale 0.1`, with and without `--cold keepSeconds=2,uploadSeconds=10`, on an idle machine of 32 cores.
  That is 160 returning subscribers, after 75 s. `catch-up.yaml` has only its first run, on a starved host: 13 s, and 3.2 times.

## The index

Its ninefold growth was the benchmark's. That wrote all history to the disk first, and stopped before RocksDB had compacted anything. With `--days`, each part goes cold before the next is written.

*Wrong guess:* the first such run still grew by 0.45 MB a day, which looked like a leak of checkpoints. The benchmark had issued 38 new publishers each day, and every block carries their table.

## The subscriber

Cold history was not the cause. The same run read 313 MB/s from there and 302 from the disk, [where it had once been 777](long-histories-measured.md), and no thread was half busy.

| Change, with 4 GB and fresh JVMs | MB/s |
|---|---|
| None | 257 |
| A node that is sized for 32 cores, and so may unpack eight blocks at once instead of two | 329 |
| Also 2 MiB instead of 256 KiB may wait in the node, so that it reads while it sends | 402 |
| Also no naps between polls, at either end | 401 |
| With the naps, and 4 MiB instead of [32 KiB unsent](bugs/bug-frozen-readers.md) in the kernel | 517 |

Either limit alone gained nothing on the smaller node. The naps were the first guess, and wrong.

Both limits bound what thousands of stalled connections can hold, so they cannot simply be raised. `SendWindow` widens them for up to eight connections of a member that each take 64 MiB/s.
One that slows down keeps its place until the kernel has sent what it held. By itself that took the larger node from 329 and 348 MB/s to 438 and 530, of which some is the longer run's smaller share of warming up.

*Not built:* a root in each stored batch, so that a reader need not hash its records. That is about 2 of the node's 6 seconds a GB, and would cost 3% more bytes.

## The return

Its cause was measured at 5,000 a second on 10 cores, where the live p99 rose 3.2 times. The figures are for all seven nodes.

| | Before | First second | The next six | Afterwards |
|---|---|---|---|---|
| Threads that were waiting for a core | 13 | 39 | 29 | 13 |
| Cores that read history, from the disk and from cold history | 0 | 1.1 | 0.9 and 0.2 | 0 |
| Cores that served clients | 0.7 | 1.2 | 1.2 | 0.9 |
| Cores in the optimizing compiler | 0.3 | 0.7 | 0.6 | 0.1 |
| Cores left to the replicas and their votes | 3.1 | 1.6 | 1.8 | 2.8 |

The slowest slices spent their time in proposing and voting, and under 30 ms on their way to the client. On 32 cores the calm p99 is lower, so the same burst is a larger factor.
A return uses a tenth of its 60 s, so resting between reads could trade time for delay. It was not tried, because at the peak [a return needs most of that minute](a-mass-return.md).

## The cost of uploading

| CPU seconds a GB | Full segments, before the changes | Under load, every 10 s |
|---|---|---|
| Reading the disk | 3.5 | 2.4 |
| Finding where a segment begins, and the state there | | 5.5 |
| Packing | 1.5 | 0.9 |
| Writing the object | 1.2 | 3.9 |
| Reading it back and hashing it | 3.0 | 4.8 |
| Freeing files | 0.8 | 5.0 |
| Compiling | 1.3 | |

Part of that finding applies the journal's frames, which another thread would otherwise do. The read-back is the only check of what leaves the disk, so it stays whole.

| Change | Gain by itself |
|---|---|
| The benchmark's writer sorts its history, as it had meant to. `KeepPolicy.NEVER` had still kept segments. This is no gain of the product's. | 11.8 under the profiler, to 9.1 |
| 12 GB instead of 4, over which compiling and starting spread. Nor is this. | 9.1 to 6.4 |
| A folder is written in steps of 256 KiB instead of 8 | Not measured apart |

## What else was asked

Every other sentence of the plan was held against the code and its tests. Receipts, exports and the gateway on cold history had no test, nor had the spreading of expiry. They passed when they got one. These differ from the plan:

- **There is no `tally history` server.** It cannot be small, for [the reasons given before](cold-history.md#not-done). It would not meet the live p99's target either, which the disk alone misses.
- `tally dev` uses a folder only with `--cold`.
- A node can have [1,024 keys in its life](any-number-of-changes.md#the-limit).
- MinIO is tested under one node's store. The tests of whole exchanges use folders.
