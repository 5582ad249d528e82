# STORE-206: refilling a lost store filled the disk

**Found by** a model that tested the disks and cold history and had not written them.

**How it showed.** Uploads stalled while repairs went on, until the node stopped with no space left.

**Cause.** The uploader waited for an idle log's small end to grow, with its position still before the hole, and the releaser goes no further than that position. Repairs ignored the reserve.

**Fix.** The uploader moves its position over a hole, and waits only with the log's end. No repair is asked for or stored within the reserve.

**Cost and limits.** A node that is within its reserve repairs nothing until it has room.

**Test.** `ColdFolderTest.theRefillOfAnIdlePartitionLeavesTheDiskAsItComesAndTakesFewListings`. The reserve's part has no test of its own.
