# OPS-403: a node whose store was empty was ready

**Found by** a model that tested the operator's tools and had not written them.

**How it showed.** The members moved to empty stores one at a time, and each waited for `/ready`. None of 20 old messages could then be read.

**Cause.** The survey after a start passed over every partition with cold history, and the audit takes an hour.

**Fix.** The survey notes the end of each stretch that has left the disk, and four threads ask the store for those. The node is not ready until all are answered, so also not while a store has been down since the start. To list every segment would have taken half an hour for 6,000 partitions.

**Cost and limits.** One listing for each such stretch at every start. It missed what was lost inside a stretch, which became [CORE-701](bug-core-701.md).

**Test.** `ColdFolderTest.aNodeDoesNotPassForWholeUntilItsStoreHasShownWhatLeftTheDisk`.
