# OPS-404: a recovery read each store only up to its first gap

**Found by** a model that tested the operator's tools and had not written them.

**How it showed.** Two stores had each lost another segment. Together they held all 400 messages. A recovery kept 150, and showed no loss.

**Cause.** The commands took only what continued the folder's own log.

**Fix.** A report now carries the last certificate beyond such a gap, so `sign` asks for those batches or shows their loss. `supply` hands them out straight from the store, and bridges the gap from the other members' files, as for [KB-4](bug-kb-4.md).

**Cost and limits.** The members may have to supply twice. Stranded batches for which only retired keys vouch are not supplied.

**Test.** `BackToTheEpochOfTheBackupsTest.storesWithGapsBridgeEachOther`.
