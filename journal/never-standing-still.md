# The appending thread never stands still

**Problem.** On a slow disk one member after another fell silent for about 3 s and was deposed
([when-the-disk-slows-down.md](when-the-disk-slows-down.md)).

**Cause.** A checkpoint was due at 384 MiB of journal, and at 512 MiB the appending thread waited for it and then did the next one
itself. The count included what the running checkpoint covered. At 80 MB/s, any checkpoint that took over 1.6 s therefore stopped the votes.
The limit was far too tight as well: a batch that waits for a checkpoint takes 24 bytes of memory, and a checkpoint that leaves batches in place
costs about the same however long its journal is.

## What was chosen

- **An append is one write and one sync.** Checkpoints, freeing space, applying a backlog of frames and naming the next segment are never
  done or awaited by that thread. A full segment simply grows until the next is ready.
- **The backlog is bounded by taking less in**, in the steps of [storage.md](../docs/reference/storage.md#when-the-disk-is-slow). A door holds only its own
  node's clients, so it is enough only when all disks are slow. A node that is behind alone stops taking batches at 1,536 MiB, and catches up later.
- **The disk is measured.** While most syncs are slow, background writes rest for two thirds of the time, and for 20 s afterwards nothing is sorted.
  `diskMibPerSecond` stays, because the test machines' disks show nothing until their host's cache is full.
- **A tight disk gets fewer checkpoints.** With 6,000 partitions each writes a state file of 20 to 34 MB and 13 to 22 MB of places and certificates.
  They now come every 10 s or 640 MiB at most, in place of every 384 MiB, and every 256 MiB where they are cheap.

**The price** is a restart's replay: up to 10 s of journal on a tight disk, and 1,536 MiB at the very worst, where it was 512.

`peak.yaml` at scale 0.2 and client scale 0.02, one run each. The second also has the packed journal, which writes less, and the disk's bad
spells differ from run to run. So they do not show how much is due to this.

| | Delivery p99 | Longest |
|---|---|---|
| Before (b0c44ed) | 6.9 s | 9.4 s |
| With the first three points (9eabf04) | 1.4 s | 3.4 s |

The resting of background writes was not measured by itself.

## Not done

- **Zeros ahead of small frames** are still part of the append's own write, 256 KiB at a time. Another thread would have to write whole segments, also on
  an idle node. They stop while the disk is strained.
- **Fresh page cache** can be dear in a virtual machine: the journal's writes took 0.13 cores of seven nodes at one time of a run, and 0.91 at another.
  Dropping kept segments from the cache would recycle pages, but a member that catches up would then read them cold, a kilobyte at a time, from a disk that
  votes wait for. Reading a sparse segment ahead of the writer was tried in a script. It cost 0.14 to 2.1 ms of CPU for each MiB, and a write of 160 KiB took
  0.06 to 0.09 ms with it and 0.06 to 0.10 without. The script never met dear pages, so the question is open.
- **A smaller state file.** At the benchmark's retention about half is marks, and most of a mark is hashes.

## Disk use at a short retention: still missed

`retention.yaml` asks for 20 s, and took 2.14 times that payload when last measured. Trimming keeps a message for about 26 s, as clocks may lie, and a batch is 1.33
times its payload. That is 1.73 before any file is counted, so finer files cannot reach 1.6. History could be packed like the journal, but
would then depend on the state file's list of publishers, and be lost with it. At 30 days the margins vanish and the 1.33 is what is left.
