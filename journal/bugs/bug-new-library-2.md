# NEW-LIBRARY-2: `proveExtension` called the start of a log expired

It was found by reading. No path leads to height 0, and `proveExtension` then said `POSITION_EXPIRED`, though nothing had. Every certified checkpoint of the partition
extends that position, so `ExtensionProof` now has no path in that case. The test is `ReadingHistoryTest#everyCheckpointExtendsThePositionBeforeTheFirstBatch`.

**Second reading.** By reading, a proof without a path passes only for the genesis of the checkpoint's own partition and exchange, and the checkpoint is still verified. Nothing was found.
