# A bundle in the journal

**Problem.** At 50,000 messages a second a profile gave the store 12.9 µs of a node's 48 for each message: 7.8 on the disk thread, 3.4 in the background and 1.7 in reads.
The aim was 3. A batch's leaf was written up to three times, a restart unpacked and hashed every message, and seven copies [stalled on one disk](when-the-disk-slows-down.md).

Unless stated, figures are from `StoreBenchmark` at 50,000 a second in memory, with the versions side by side on a crowded virtual machine, one run each. CPU is in µs a message.
That benchmark now journals what a node does under `peak.yaml`: its skew, seven bundles a wave, and four frames for each. Trust ratios, and only those above a tenth.

## What was changed

| Change | Before | After |
|---|---|---|
| A bundle's leaves are written once, votes are bits, and a signature is written once in a frame | 1.39 bytes written for each of payload; 2.9 µs appending | 1.30; 2.6 |
| The store's memory takes short notes, made while a batch is packed, and no longer walks the batches. Measured together with the row above | 3.3 µs in the background | 2.2 |
| A bundle's batches, slices and apps are prefetched before they are packed | 2.7 and 3.0 µs appending | 2.4 and 2.5 |
| A file that is about to expire is left alone for as long as records really outlast their retention | 4.7 µs in the background, with 20 s of retention, once files expire | 3.1 |
| A large frame writes as many zeros ahead as the small ones before it took | On disk at 40,000 a second, the median sync took 0.49 ms | 0.36 ms, for 0.05 more bytes written, to blocks that are written anyway |
| A restart skims records, and another thread decodes ahead | Opening with 360 MiB to replay took 2.2 s with the skimming alone | 1.75 s |
| A search for a resent slice reads only batches that may be its publisher's | It read a whole block, one batch at a time | Not measured by itself |

**The aim of 3 µs is missed.** In the steady state the appending thread takes 2.3 µs. A profile puts 1.0 in packing and 0.6 in the write. The background takes 2.2 to 3.1, by how often checkpoints fall due, and two thirds of it is applying.
In a real node at 50,000 a second, in memory on an idle machine of 32 cores, the disk thread took 3.2 µs with its signing and sending, the store's threads 2.2, and reads for clients 1.3. That machine is quieter than the first profile's, and the figures include the gains of flat batches and waves.

**The 5.2 µs in `pwrite` were the machine's, and no sign that files are not reused.** A virtual machine's memory is slow when it is first touched. A plain `dd` to memory took 0.5 µs a KB for pages that the machine
had used before, and 0.2 over an old file. A run that is no longer than its retention must keep all that it writes, so it has nothing to reuse. In longer runs the folder's size is flat, and segments come from expired files.

**Skimming alone made a restart no quicker:** 2.3 s before and after, as the old code had decoded on six threads. It does less work, which counts when seven nodes start together.

## How much a restart replays

In a process that has just started, 270,000 slices took 0.8 s, or 3 µs each, against about 1.2 once the code is compiled. Besides the replay, opening takes 0.4 s with an empty folder, and 0.45 s more for the state of 6,000 partitions.
An archive pass takes about 0.25 s and writes 60 to 80 MB, whatever it covers. So a pass for every 150,000 slices would add 1.2 µs and a quarter more bytes at 50,000 a second.
`ReplayLimit` therefore asks for that only every 10 s, and in any case after 500,000. By these rates **half a second holds up to about 15,000 messages a second,** and above that a cold replay can take 1.5 s. Seven nodes that start together on 12 cores are slower still.

## What failed

- **Prefetching the store's own partitions,** for the second and third time. By bundle at certification it gave 2.39 against 2.35 µs, and 2.60 against 2.27. By frame at four depths it gave 3.12 against 3.28.
  The last is in [a-bundle-in-the-journal.patch](a-bundle-in-the-journal.patch).
- **A thread of its own for applying,** so that the partitions stay in one core's cache: 2.60 against 2.55 µs.
- **A later expected end for files** had failed before. What works is to lengthen only the time for which a move is put off, and only while the store's clock runs.

## Not built

| Idea | Why not |
|---|---|
| A proposal's bytes as they came | They are 200 bytes a message longer than packed ones. It would save about 0.6 µs, and the disk is the scarcer. |
| Sums and rows from the replica | **The store still adds up `LogSummary` and the rows itself,** at 0.7 µs. A restart, the audit and a recovery's import need that fold with no replica, and the replica's thread is what limits a group. |
| Adding up a partition's batches only when somebody asks, or at a pass | An estimated 0.45 µs, for 60 MB of notes. Most misses are in quiet partitions, which have two or three batches between checkpoints. |
| Direct I/O for the journal | Plain writers synced in 0.5 ms against 0.8, or 2.0 into untouched memory. But a member that was away for 20 s would be served by a million reads from its peers' disks. |
| State files that hold only what has changed | **This is the next step.** With 30 days a partition's marks grow to 16 to 25 KB, so every pass would write 120 MB for 6,000 partitions, of which five sixths have not changed. No benchmark runs long enough to show it. |
| Rows only in a history file, and not in the index | Rows are over half of what a pass writes. But the index is what mends a damaged directory. |
