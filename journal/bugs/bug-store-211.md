# STORE-211: a lost bucket was refilled very slowly

**Found by** a model that tested the disks and cold history and had not written them.

**How it showed.** With a bucket 30 ms away, each range of 1 MiB cost about 40 listings.

**Cause.** After each repair the start of the hole was sought by bisecting the store, although the block before it had just been put on the disk.

**Fix.** The disk is asked first, a short listing is not repeated, and the bisection begins next to the hole. Remembering holes was rejected, since a store may show its objects again.

**Cost and limits.** Repairs still come one range at a time.

**Test.** `ColdFolderTest.theRefillOfAnIdlePartitionLeavesTheDiskAsItComesAndTakesFewListings`.
