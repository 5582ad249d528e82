# GW-7: a partition's next owner resumed before a confirmed commit

**How it showed.** An owner called `commitAsync` and joined again. The commit of 100 was confirmed, and the next owner resumed at 50. With no rebalance, `committed()` after `commitAsync` gave the old offset.

**Cause.** A connection's next request goes on once a commit is queued, and `OffsetStore.read` read the last table that had been written.

**Fix.** A read of a group's offsets waits for that group's commits that are under way, on whatever connection they came. After a write that failed, the table is written back before it is read, as before.

**Test.** `CommitUnderWayTest`, on real processes.

**Cost.** An OffsetFetch can wait for one or two writes.

**Second reading.** By reading only: a read waits for the write itself, and so also for a commit whose answer has timed out. Nothing was found.
