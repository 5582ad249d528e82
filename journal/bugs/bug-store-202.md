# STORE-202: finding a new message needed the store

**Found by** a model that tested the disks and cold history and had not written them.

**How it showed.** While its store was down, a member could not find an offset that was a second old.

**Cause.** The search bisected the whole log, whose middle is cold.

**Fix.** A probe moves up to the next block on the disk, as long as there is one in the range that is left.

**Cost and limits.** One more look-up in the index for each probe.

**Test.** `ColdHistoryContract.whatIsOnTheDiskIsFoundWithoutTheStore`.
