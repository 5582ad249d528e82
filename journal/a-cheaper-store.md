# A cheaper store, and a disk that tires

**Problem.** The disk and store threads of seven nodes took 2.3 cores at 25,000 one-message batches a second: 13 µs a batch on each node, out of
about 25 that a node may spend in all. And every run at 40,000 a second or more stalled after about 40 s, with the brokers idle.

All figures are single runs on a 32-core virtual machine with one disk, mostly while other work ran beside them.

## CPU

The profile showed no design at fault, but a sum of small things: a `pread` and an array for each batch, page faults for history files, maps and lists
for each partition, and a second thread that met every batch cold.

- A checkpoint reads the journal through a memory map and writes with direct I/O. It makes no object for a batch.
- The disk thread applies a frame itself, after the votes have left, unless a reader holds the lock or the frame is large.
- A partition's held batches are a linked list, and its head and its lock's rank are plain fields.
- A checkpoint keeps each sequence table as packed bytes. Before, the first write after it copied the table.
- Freeing space read a few bytes of every half-trimmed block at every run, which was half of the background's time. It now goes by the number of batches
  unless a block is large, and leaves a file alone while it expires.

The store alone (`StoreBenchmark`: 6,000 partitions, 1 KiB, an append every 3 ms, 40 s of retention). The three runs at 50,000 shared the disk.

| Batches a second | Store | CPU a batch | Garbage a batch | Append p50, p99 | Written for each byte of payload |
|---|---|---|---|---|---|
| 50,000 | before | 12.5 µs | 3,115 B | 0.68, 2.94 ms | 2.84 |
| 50,000 | now, sorting | 7.6 µs | 696 B | 0.68, 2.86 ms | 2.84 |
| 50,000 | now, writing once | 6.4 µs | 511 B | 0.95, 3.36 ms | 1.62 |
| 250,000 | before; it took 245,000 | 8.8 µs | 3,072 B | 1.65, 32.7 ms | 2.77 |
| 250,000 | now, sorting | 5.5 µs | 667 B | 1.86, 3.97 ms | 2.86 |
| 250,000 | the same again; it took 218,000, with one stall of 0.8 s | 5.1 µs | 665 B | 1.55, 4.11 ms | 2.84 |

"Before" also has the older, slower byte encoders. Inside seven real nodes at 50,000 a second, sorting, the store took 7.1 µs a batch.

*Not built:* an off-heap ring in place of the map, with direct I/O for the journal. It would hold 400 MB for good, to save about 50 µs of CPU in a sync.
*Tried, no gain:* touching all of a bundle's partitions in a short loop first, so that the cache misses overlap (7.2 µs against 7.0).

## Deleting a file stalls everybody

The file system discards freed blocks at once, and the device seems to serve one request at a time. Seven processes each synced 256 KiB every 3 ms, while seven more each wrote
64 MiB files at 75 MB/s:

| The files were | Written in pieces of | Sync p50 | p99 |
|---|---|---|---|
| not written at all | | 0.48 ms | 0.82 ms |
| kept | 512 KiB | 0.68 | 2.22 |
| deleted | 256 KiB | 1.20 | **11.6** |
| shortened 2 MiB at a time, then deleted | 256 KiB | 1.25 | 4.74 |
| written over | 512, 256, 128 KiB | 0.66, 0.78, 0.61 | 3.45, 3.16, 1.46 |

So a busy node writes over its expired files, and shortens in steps what it does delete. Pieces are 256 KiB, as each costs about 40 µs of CPU.

## The disk's speed does not last

It takes 2.5 GB/s over the same few blocks, and 1.3 GB/s of new ones. But after 10 to 25 GB of new ones, depending on the hour, it takes 450 to 650 MB/s in all. Presumably the host's cache is full.
A script with no broker in it shows this:

| Seven writers, synced | Offered | Result |
|---|---|---|
| As seven nodes that write twice at 50,000 a second | 1,036 MB/s | Fell to 470 to 700 MB/s after 24 s |
| As seven that write once | 560 MB/s | Held for 56 s, with one dip to 452 |

No saving of a few per cent closes that gap. Leaving headers and publishers out of history files would save an estimated 13% of them, and make reads dearer. So a checkpoint can now
keep its journal segments as history, by a hard link, and write only a list of places. It does so for large batches, and for small ones while the disk has no time
to sort; those are sorted when it has. [storage.md](../docs/reference/storage.md#large-batches-are-written-once) has the rules.

The store cannot find the limit by watching its syncs, because this disk shows nothing until it is too late. So it is a setting, `diskMibPerSecond`.

**The price.** This puts work off, and with the benchmarks' short retention the work is never done. A node that stays above its limit keeps working, but its history reads like this
(whole partitions in random order, 1.5 GB):

| | Sorted, before | Sorted, now | Unsorted |
|---|---|---|---|
| Cold, one thread | 157 MB/s | 441 MB/s | 129 MB/s |
| Cold, four threads | 582 MB/s | 1,015 MB/s | 172 MB/s |
| Warm, one thread | 747 MB/s | 879 MB/s | 320 MB/s |

The sorted gain is from asking the kernel for a range's blocks all at once. The unsorted figures are flattered, because the readers went through a sixth of the store
and so met pages that a neighbour had brought in.

Whole exchanges, `peak.yaml` at scale 0.2 and client scale 0.02, with other changes landing in between:

| | Length | Disk | Delivery p99 | |
|---|---|---|---|---|
| Written twice | 50 s | 1,030 MB/s | 6.3 s | The disk tired at 39 s. |
| Once at most checkpoints | 65 s | 550 to 1,190 MB/s | 15.6 s | It tired at 45 s, and 12,045 messages failed. |
| Once (shipped) | 65 s | about 570 MB/s | 2.3 s | 43 to 68 ms in the seconds sampled up to 45 s. It faltered between 48 and 57 s, and recovered. |

In the last run the store took 5.9 µs a batch, and the largest node 1.9 GB. **So this load is still at the edge of what this disk keeps up.** A message takes 1.6 KB of each journal.
The next bytes to save are the three further copies of its leaf, about 160, and its publisher's name and keys, about 85.

`firehose.yaml` at scale 0.4 needs 1,000 MB/s even when written once. Its p99 was 28 to 48 ms in the seconds sampled, except for 15 s in which the disk tired, and so 8.1 s in all. Mostly written twice, it was 26 s.
Both runs were made before `diskMibPerSecond`, under a rule that went by the batches' size.

## Wrong guesses

- That the firehose has large batches. Its bursts are spread over 64 partitions, so the first rule, by size and by the batches' own times, seldom applied.
- That only blocks count as a file's size. A kept segment pins all that lies in it, and the simulator found nodes that never freed it.
- That the node asks about space once a second. It asks twice, so the first run saw half the rate and went on sorting.
- That a batch still under way at a checkpoint could forget its place in the journal. Its whole block then had to be copied, and that was enough to tip
  some checkpoints back to sorting.
- That the real-process test of the scrub damaged a history file. It only ever reached the journal. It now stops the node cleanly half way, and damages both.

## Disk use at a short retention: unchanged

At 10,000 messages a second kept for 20 s, history peaks at 398 MiB: 1.6 times the readable payload, and 2.0 times the 195 MiB that the retention asks for. Space is freed one checkpoint at a time,
which is 17 s at this rate. Finer files would not be enough: trimming keeps a message for about 26 s, at 1.33 bytes for each byte, which is 1.73 already. Meeting 1.6 would take both finer files and the
compact headers above. The margins are a few per cent at 30 days.
