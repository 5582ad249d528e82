# Writing once or twice

6,000 partitions are written interleaved, a kilobyte at a time, and read back one partition at a time.

- **Once** (commit 8c93b89): batches stay where the journal put them, and RocksDB says where each lies. It was complete for ordering,
  serving and recovery, but never learned to trim. It could only have freed a whole segment, so one topic kept for 30 days
  would have pinned everything written beside it.
- **Twice** (today, see [storage.md](../docs/reference/storage.md)): a bounded journal, sorted into history files every 256 MiB.

Since then the store has become cheaper, and writes once where sorting does not pay or has to wait: see [a-cheaper-store.md](a-cheaper-store.md).

## Measured

`tools/store-compare`, one run of each: the store alone, messages of 1 KiB spread evenly over 6,000 partitions, one append a millisecond.
The generator shares the process. The machine has 32 cores and one virtual disk; other work took about half the cores at the start and little by the end.

| | Once | Twice |
|---|---|---|
| Cold read of whole partitions, 1 thread | 12 MB/s | 231 MB/s |
| The same, 4 threads | 36 MB/s | 831 MB/s |
| Warm read, 1 thread | 218 MB/s | 968 MB/s |
| Offered 250,000 a second, it took | 188,000 | **146,000** |
| Its append then: p50, p99 | 1.11, 3.12 ms | 0.88, **20.8 ms** |
| At 40,000 a second: p50, p99 | 0.67, 1.21 ms | 0.41, 2.31 ms |
| Background CPU for each batch, at the higher rate | 4.8 us | 10.2 us |
| Bytes written for each byte of payload, without RocksDB's | 1.50 | 2.80 |
| Opening after a kill, cold, with 5.5 to 6 GiB stored | 1.2 to 2.5 s | 3.7 to 4.2 s |

The disk reads the same kind of files in order at 2,050 MB/s when cold, so one thread gets 11% of that and four get 41%. (The script
first printed about 500 MB/s for this, because it timed a pipe.) Twice's warm figure also gains from serving bytes without decoding them.

## Chosen: twice

It reads cold history 19 times faster and frees space topic by topic. Reusing the journal's files also lowers the median append.

**The price is real. Neither store reached the peak of 250,000 a second here, and this one is further from it.** It writes nearly twice as much,
and its p99 is worse. In a second run at that rate (127,000 a second, p99 25 ms) the collector paused 146 times in 20 s for 18 ms on
average, which accounts for that p99. How much of the surviving garbage is the generator's and how much the store's was not measured. A profile at 75,000
a second on a busy machine was flat, except for one `pread` for each batch in the checkpoint (16% of the store's CPU) and encoding
frames (13%). Worth trying next: let go of bundles sooner, read the journal in bulk, and leave topics with a short retention in the journal.

## Space

`tools/store-bench FOLDER 25 220 20` ran eleven retention cycles, when a checkpoint still made one file of 198 MiB. From the second cycle on,
with 600 to 614 MiB of readable payload (estimated from every twentieth partition):

| History | Journal | State files | Index |
|---|---|---|---|
| 792 MiB, or 991 just before a file expired | 512 MiB | 41 to 44 MiB | 7 to 13 MiB |

That is flat, and 1.31 to 1.65 times the payload besides the fixed parts; the difference is one checkpoint's worth, whatever the size of the history. A draft
file adds up to as much again while it is written. Readable payload is more than rate times retention, 488 MiB here, because trimming keeps a margin for clocks.

Batches are stored as they travel, at about 300 bytes over the payload. Deriving headers and numbering publishers would save about 170 of those, but
a read would then have to hash every batch to rebuild its header. Keeping one certificate for each block, not each batch, was enough.

## No index entry for each batch

The first store kept 32 bytes for each batch and a key for each publisher and partition in every checkpoint, and retention would have added the history tree's
nodes and a sequence table at every possible trim point. All of it would have had to be deleted again. Instead each block records what the log added up to
before it. Searches bisect those, and the rest is recomputed from one block. The cost is that looking up an old sequence number reads 128 KiB, and
that a partition with tens of thousands of publishers has large block entries.

## Wrong guesses

- The index was to hold the votes and sequence tables. Once the journal is reused they cannot be rebuilt from it, so a damaged index would
  have meant amnesia. They went into state files, and the index stayed disposable.
- The search for dead files looked at four live ones for each run. With smaller files, a quiet partition's leftovers used up those four, and a
  test of disk use failed. It now counts blocks.
- The scrub read every block but no directory, so rot there went unseen until the index was lost. The simulator found that.

## Measured again, with bundles

Today's store does both, and `diskMibPerSecond` chooses. `StoreBenchmark` ran both side by side on one disk of a crowded machine, for 30 s at 50,000 messages a second, with the skew of `peak.yaml` and a retention of 30 days.

| | Once | Twice |
|---|---|---|
| Bytes written for each byte of payload, without RocksDB's | 1.36 | 2.57 |
| CPU for a message: appending, and in the background | 3.6 and 2.6 µs | 3.2 and 5.7 µs |
| Cold read of whole partitions, 1 and 4 threads | 99 and 266 MB/s | 189 and 603 MB/s |
| Warm read, 1 thread | 213 MB/s | 293 MB/s |

The reads ran for 3 s in a new process, over only 2 GB, some of it still in the journal. The host's cache and read-ahead flatter the unsorted files there, so expect a wider gap on a real disk.
Sorting costs 3 µs and nearly doubles the writes, and at least doubles the speed of cold reads. So the rule stays: sort while the disk has time, and never what expires within minutes.

Seven real nodes agree. On an idle machine of 32 cores, `peak.yaml` ran on one disk at 25,000 a second for 45 s with a retention of 30 days, once each way:

| | Once | Twice |
|---|---|---|
| Delivery p50 and p99 | 17.8 and 30.7 ms | 17.0 and 28.8 ms |
| CPU for a message: the disk thread, and the store's | 6.4 and 2.5 µs | 5.7 and 5.8 µs |
| Bytes that the kernel counted as written, for a message | 1,747 | 4,261 |

Writing twice costs no delay while the disk keeps up, probably because its journal is written over old blocks.
