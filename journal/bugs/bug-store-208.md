# STORE-208: a node that gave up cold history fetched nothing back

**Found by** a model that tested the disks and cold history and had not written them.

**How it showed.** The members removed the section `cold` in turn, and each waited for `/ready`. None of 20 old messages could then be read, and no node said so.

**Cause.** Only a reader or the scrub found holes, the scrub first rests for 30 minutes, and readiness ignored damage.

**Fix.** `HoleSurvey` walks the index after every start, and lists each hole of a partition without cold history for repair. The node is not ready until that is through, nor while any damage waits. To compare only the trim point with the first height on the disk would have missed holes between files.

**Cost and limits.** Readiness waits for one look-up in the index for each block on the disk, at up to 260,000 a second. A node with damage that no peer can repair stays unready until that expires.

**Test.** `ColdFolderTest.aNodeThatGivesUpColdHistoryFetchesItBackWithoutAReaderOrTheScrub`.
