# ST-5: space was not freed

**How it showed.** An owner who lengthened its topic's retention pinned its neighbours' expired data, at up to 16 times its own size. Deleting a third of all topics on a full disk freed nothing.
And in the simulator's seeds 7935 and 436, kept segments stayed at more than twice their batches.

**Causes, and fixes.**

| Cause | Fix |
|---|---|
| A file near its end is moved only at a sixteenth, and that held for ever after. | `FileLifetime.isDyingAt` ends when the file should have gone. Sorting resumes then too, so a checkpoint dated far ahead no longer ends it. |
| A file was moved only at a half, however full the disk was. | While free space is low, any file with a trimmed batch is moved if the copy is smaller. |
| Seed 7935: on a disk short of time, kept segments were left until they were four times their blocks. | Twice. |
| Seed 436: their size was noted while the last was still growing. | It is measured when the file is looked at. |

An idle node also looks at its files again when time has passed or space has become low.

**Tests.** `LengthenedRetentionTest`, `DeletedTopicSpaceTest`, and `WastefulSegmentsTest`, which holds what the two seeds found, since a seed means something else after any change. At the commit where 7935 failed, it passes with that one change.

`RoomForEveryoneTest` still passes on real processes.

**Cost.** On a full disk, deleting a small topic can rewrite much history for little gain, until there is room. A disk that is short of time now copies kept segments that are under half full.

**Second reading.** By reading, a file is freed only by durable trim points, whatever its dates say, and a move that gives way keeps the scrub off its file. A test found that a move trusted a single read: [NEW-DISKS-9](bug-new-disks-9.md).
