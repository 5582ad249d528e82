# Packing the journal

**Problem.** Seven nodes on one disk stall when it falls to 300-500 MB/s ([when-the-disk-slows-down.md](when-the-disk-slows-down.md)), so every byte
counts. One 64 MiB segment from `peak.yaml` at 25,000 messages a second with all clients held, for each message:

| | Bytes | After packing (worked out) |
|---|---|---|
| The record | 1,041 | 1,041 |
| The publisher's ID | 85 | 2 |
| The rest of the batch, and checkpoints | 229 | 190 |
| Leaves, in two quorums | 101 | 72 |
| Votes, in two quorums | 150 | 150 |
| The replica's own PREPARE and COMMIT | 60 | 4 |
| Padding, and peers' counters | 34 | 34 |
| In all | 1,700 | about 1,490 |

Beside that, each store checkpoint wrote about 48 MB, or 300 bytes a message. We had guessed 30. They now come less often on a tight disk
([never-standing-still.md](never-standing-still.md)).

**Chosen:** short numbers, publishers by the number that the state file already gives them, and a COMMIT as an index into the lock that the same
frame holds. Sorted history is still stored as it travels. The price is that a batch read from the journal is unpacked, and not just copied.

**Not done.**

- *The ATTEST quorum pointing at the leaves of the PREPARE quorum* saves 36 bytes, but reaches into an earlier frame. Rot in a frame that a checkpoint
  has already covered would then cost a node its votes.
- *A dictionary of publishers in each segment* needs no state, but costs a second read for each batch on a cold disk.
- *Leaving out `slicesRoot`* saves 32 bytes, and makes every sort and every read hash the payload.
- *Letting two of the seven fall behind* while the disk is slow would cut the writes by two sevenths. It helps only where members share a disk,
  which is only in benchmarks.

**The trap.** After a loss of journal, a node numbers publishers anew, while segments that it kept as history still use the old numbers. So a
batch's checksum covers whom its numbers meant, and a wrong table reads as damage, which is repaired from peers.

**Result.** Not enough by itself. The payload alone is 364 MB/s for seven nodes at 50,000 a second, and in its slow spells this disk took 340 to 390.
