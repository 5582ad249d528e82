# OPS-404: a recovery read each store only up to its first gap

**Found by** a model that tested the operator's tools and had not written them.

**How it showed.** Two stores had each lost another segment. Together they held all 400 messages. A recovery kept 150, and showed no loss.

**Cause.** The commands took only what continued the folder's own log.

**Fix.** A report now carries the last certificate beyond such a gap, so `sign` asks for those batches or shows their loss. `supply` hands them out straight from the store, and bridges the gap from the other members' files, as for [KB-4](bug-kb-4.md).

That left two cases. After changes of keys, only a checkpoint beyond the gap vouches for older batches, and a path to it needs hashes from within the gap. And a gap in the stored governance log hid all later topics.
So a supply that a gap has cut short now also holds what lies beyond, for the other suppliers alone. `StrandedAnchors` builds paths from the folder, the store and those batches. A folder takes others' governance batches if they link to its own stored ones.

**Cost and limits.** The members may have to supply once more for each gap. A supply file has a new kind of part.

**Test.** `BackToTheEpochOfTheBackupsTest.storesWithGapsBridgeEachOther`.
