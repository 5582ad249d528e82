# KB-25: three leftovers of cold history

**Found by** a model that listed the known bugs from the documents and the code.

**How it showed.** A made-up name beyond a log's head stopped its resume points. After a jump the disk seemed to hold what lay before it. And the segments of a topic that a recovery had lost stayed for good.

**Cause.** The uploader took any such name for a log that it had yet to catch up with. `nextOnDisk` did not ask which blocks belong to the log. The audit lists only the partitions that the node has.

**Fix.** A name beyond the head counts only if its directory is sealed and no recovery has given it up. `nextOnDisk` uses the test that reads use. `LostTopics` deletes the objects of each partition in the store that the catalog calls lost.

**Cost and limits.** A lost topic's own retention is lost with it, and its objects may be the only copy. So they stay for 30 days after the recovery, and until they are [rescued](bug-ops-405.md).

**Test.** `ColdFolderTest.aFalseNameBeyondTheHeadStopsNoResumePoint` and the one after it, and `BackupWithColdHistoryTest.aLostTopicLeavesTheStoresAfterTheDefaultRetention`.
