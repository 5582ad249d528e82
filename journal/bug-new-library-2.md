# NEW-LIBRARY-2: two long governance commands could share a slice, and `proveExtension` called the start of a log expired

Both were found by reading.

**Long commands.** The log takes one long command in a slice, such as a new group or an enactment. Two of one client could gather in one slice, which would be refused, and stop that client's
publisher of commands. Each long command now has a publisher to itself, at the cost of one short-lived ID. The test is `TopicDirectoryTest#twoLongCommandsNeverShareASlice`.

**The position before the first batch.** No path leads to height 0, and `proveExtension` then said `POSITION_EXPIRED`, though nothing had. Every certified checkpoint of the partition
extends that position, so `ExtensionProof` now has no path in that case. The test is `ReadingHistoryTest#everyCheckpointExtendsThePositionBeforeTheFirstBatch`.
