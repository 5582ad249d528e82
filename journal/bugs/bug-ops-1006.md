# OPS-1006: a node of level 1 that had rotated its key refused the upgrade

**Found by** a model that tested the operator's tools and had not written them.

**How it showed.** The operator had destroyed the old key file, as the guide says. The upgraded node then said that its folder might be a backup.

**Cause.** `FirstStart` took the date of the file that `keys` names, although the node ran with that of `nextKeys`.

**Fix.** It takes that of the file in use.

**Test.** `RollbackMarkTest#aFolderOfLevelOneThatLoggedInPlaceIsTheLatestThoughItsOldKeyFileIsGone`.
