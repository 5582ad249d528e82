# Syncing the journal, and telling a tear from rot

A message waits for three syncs, so their latency is most of its own. The design's figures favoured a pre-written file with
direct I/O, but writing zeros first doubles the disk's traffic.

## Measured

Seven processes on one ext4 disk, each writing and calling `fdatasync` up to 1,000 times a second, 1,500 times. The machine
was otherwise quiet. Mean and p99 of write plus sync, in ms:

| | 4 KiB | 32 KiB | 128 KiB |
|---|---|---|---|
| Append | 0.52, 0.87 | 0.67, 1.01 | 1.13, 1.98 |
| Append, direct | 0.49, 1.34 | 0.52, 0.84 | 0.93, 1.48 |
| 256 KiB of zeros in the sync that reaches the end | 0.32, 1.58 | 0.36, 1.35 | 0.97, 3.05 |
| The same with 1 MiB | 0.33, 0.80 | 0.33, 2.69 | 0.97, 6.70 |
| Over blocks that exist (writing them is not counted) | 0.30, 0.60 | 0.31, 0.79 | 0.41, 0.85 |
| The same, direct | 0.27, 0.53 | 0.25, 0.55 | 0.35, 0.70 |

## Chosen

- **Reuse old segments.** That is the fifth row, with no zeros at all. It became possible once history moved out of the journal
  ([writing-once-or-twice.md](writing-once-or-twice.md)).
- **Until there are old segments, write 256 KiB of zeros along with a frame, but only while frames average 32 KiB or less.** It needs no
  thread, and an idle node's journal is 260 KiB. The rare slow sync is one member's, and a quorum need not wait for it. With
  large frames the zeros gained little in the mean and lost in the tail.
- **No direct I/O.** Over existing blocks it saves 0.03 to 0.06 ms, but the checkpoint and recent reads take the journal's bytes from the page cache.
- **Frames are padded to 4 KiB**, so that a write never touches a block that holds a synced vote.

## A tear or rot

The rule is that a valid frame after an invalid one means rot. The trap is what counts as valid: a publisher chooses a megabyte of
the journal's bytes, and could fill them with frames. After a power cut every member would find "rot" inside its torn frame and
get amnesia, and with all of them abstaining the exchange could never restart. So a frame begins with a random salt that never leaves the data
folder, and names its own position. `DamageTest` has the attack.

A second trap is `kill -9`. It leaves a frame that reads well and is not durable. Recovery syncs before it builds on anything.

## Do the tests notice?

Thirteen bugs were planted by hand, one at a time. Ten were caught at once: no sync of a frame, of the folder for a new segment, at the start,
or of a sealed file; a segment reused early; the salt unchecked; rot taken for a tear; the state saved before the archive; a block
freed one height early; a held batch left pointing into a reused segment.

Two showed gaps in the tests, which now catch them: one file for all retentions (moving the survivors had hidden it), and a checkpoint
sharing a table that goes on changing (no test appended during a checkpoint).

One survives: not syncing the folder after creating `votes-lost`. In the tested cases the next step syncs it before the evidence is gone.
