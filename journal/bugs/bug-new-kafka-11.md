# NEW-KAFKA-11: a native reader's first save undid a commit that crossed it

**How it showed.** By reading the fix of [GW-6](bug-lib-2.md), and then on real processes. A group's commit in one partition was confirmed while a native reader of its name saved another. The group's partition then went back to its earlier offset.

**Cause.** A reader copies the group's commits before its first save, and that save replaced them all. A commit fences only a reader that has already saved, so it could come between the copy and the save.

**Fix.** The reader's register says which save set each partition. A commit gives way only to a later save of its own partition.

**Tests.** `BookmarksTest`, and `FencedReaderTest#andOneWhoseFirstSaveCrossesACommit` on real processes, which passes whichever comes first.

**Cost.** A native reader's register has 8 more bytes for each partition. The groups' tables are as they were.

**Second reading.** By reading: a second reader whose copy is stale, saved starts, two commits in one write, and a register that has expired. No commit was undone.
