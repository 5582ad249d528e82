# A lighter journal thread, and less written

**Problem.** The disk and store threads took a fifth of a node's CPU, and the next sync waited while the disk thread applied the last frame.
A node wrote about 3 KB for a message of 1 KB, unless its disk was already short of time.

All figures come from four cores of a crowded virtual machine. The versions ran side by side, so that they met the same noise. Trust the ratios, and only those above a tenth.

## Where the time and the bytes went

In `StoreBenchmark` at 40,000 batches a second, the appending thread spent 67% in applying frames, 17% in the write and 6% in packing.
Applying has no hot spot: the summary takes 15 points, the row 14, the block's places 9, and the chain's check and the app's number 5 each. Most samples fall on first reads of an object, so we take them for cache misses.
That benchmark had one app, which hid the cost of finding an app's number. It now has 15,200.

One real node under a small `peak.yaml` (1,500 messages a second, 3,000 partitions) wrote frames of 36 KB:

| Part of a frame | Bytes |
|---|---|
| Payload | 15,800 |
| The rest of the batches; checkpoints | 2,700; 1,900 |
| Quorums, of which signatures and their paths are 10,300 | 12,200 |
| Padding to 4 KiB, and the header | 2,100 |
| The node's own commits; peers' counters | 840; 710 |

## What was changed

`StoreBenchmark`, 6,000 partitions, 1 KiB, 8 s of retention. CPU is in µs a batch, for the appending thread and then the background.

| Change | Setting | Before | After |
|---|---|---|---|
| Frames are applied in the background, a mebibyte at a time | 25,000 a second, in memory | 7.3 to 7.8 and 2.4 µs. The thread is busy for 0.53 ms an append | 4.5 and 6.0 µs; 0.30 ms |
| An app's number is found by the slice's own bytes | The same | 4.5 and 6.0 µs | 4.3 and 5.7 µs, which is near the noise |
| A busy disk does not sort what expires within five minutes | 30,000 a second, on a disk said to take 200 MiB/s | 3.08 bytes written for each of payload | 1.68 |
| A quorum is journalled before the commits that it allowed | Counted in the real journal above | 53 bytes a commit | 2, which saves 2% of that journal |

**The first change moves work and saves none.** The store's CPU in all is about what it was. A reader now applies up to a mebibyte before it reads, which is about 3 ms at these rates.

The short form of a commit had been there all along. Only 23 of 29,279 commits got it, because the tests gave their records in another order than a replica does.

## What failed

- **Leaving brief batches in place on every disk.** Two tests of disk use failed: by the sizes of its files, history took 1.86 times the payload, against a bound of 1.6.
  So a disk sorts as before while the journal takes under a tenth of it. Above that, brief history takes that room, and until its first files expire the journal grows new ones.
- **Prefetching.** Before a bundle was certified, short loops touched all that each partition would need, so that the misses could overlap.
  The background took 5.5 to 6.5 µs against 5.8 to 6.4. The code is in [a-lighter-journal-thread.patch](a-lighter-journal-thread.patch).
- **A later expected end for files,** to allow for the stride by which records outlast their retention. `LengthenedRetentionTest` then failed, probably because an idle store's clock stops
  before that end. So the remains of a file can still be moved just before they expire.

## A wrong guess

The benchmark reported 22 KB written for a message, where the journal held 3. The kernel counts a whole large page as written when any part of it is.
Synced writes of 28 KB over a file that had been made in pieces of 256 KiB counted as 280 KB each, while the device's own counter rose by 31 to 34 KB.

## Not built

| Idea | Why not yet |
|---|---|
| Each envelope's signature and hashes once in a frame | It would save an estimated 15% of the bytes at 1,500 a second, where the disk is idle, and about 2% at 50,000. A certificate could no longer be read by itself. |
| No padding | A torn write could then damage the frame before it, whose votes have been sent. |
| A bundle as one record of the bytes that came | It would save packing, up to half of what is left on the journal's thread. But batches as they travel are about 200 bytes longer than packed ones. |
| Summaries and rows from the replica | They are about half of applying. The replica would have to copy them at every block's start, and for all partitions at every archive pass, on the thread that limits a group. A restart would need the store's own fold all the same. |

## The stall of seven copies

At 50,000 messages a second the store already wrote once, so these changes do not cure [that stall](when-the-disk-slows-down.md).
`tools/PlainWriters.java` writes as seven journals do, over few or many blocks, to show what the disk keeps up without a broker.
