# NEW-OPERATOR-43: the advice to delete the index could destroy the only copy of intact messages

**How it showed.** A tester found it on real processes, in the fix of [NEW-OPERATOR-40](bug-new-operator-40.md). Three disks were wiped. On the fourth, one bit was wrong in one topic's block, and one in that history file's directory.
With the index, `supply` gave all of another topic. Once the index had been deleted, as the error advised, it gave none of it. One zeroed sector at the file's end did the same.

**Cause.** The advice took the index to be rebuilt without loss. But it is the only other copy of a history file's directory.

**Fix.** The errors and the guide have the operator rebuild the index only in a copy of the folder, and go back to the original if that does not help.

**Test.** `RecoveryFromARottenDiskTest` asks for that advice from `report` and from `supply`.

**Cost.** Room for a copy of the data folder.
