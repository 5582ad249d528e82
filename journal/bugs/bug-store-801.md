# STORE-801: a recovery read the stored governance log only up to its first gap

**Found by** a model that tried to break the fix of [OPS-404](bug-ops-404.md) and had not written it.

**How it showed.** Two stores each lacked another object of that log. A recovery kept none of the 668 messages of a later topic.

**Cause.** The objects were read as one chain from the first, and a folder takes no segment of a topic that it does not know.

**Fix.** They are listed. What lies beyond a gap is reported and supplied, and `supply` leads the folder across the gap with other members' batches that link to its own.

**Cost.** The members may have to supply again.

**Test.** `BackToTheEpochOfTheBackupsTest.storesWithGapsBridgeEachOther`, its last case.
