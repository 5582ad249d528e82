# OPS-402: a backup passed for the latest folder after a command of a recovery

**Found by** a model that tested the operator's tools and had not written them.

**How it showed.** Members restored backups on machines without marks, and acknowledged offsets were used again. The backups were taken just after `recover enact` on empty folders, or were restored a second time after a `recover report` that had failed.

**Cause.** A folder that had never counted needed no mark. And `report` set a missing mark to the count of the backup, without raising it.

**Fix.** Every folder needs a mark, as [KB-1](bug-kb-1.md) describes. `RollbackMark.settle` raises the count itself, where only a running node did.

**Cost and limits.** None.

**Test.** `RollbackMarkTest.aBackupThatACommandHasOpenedIsStillOldWhenItIsRestoredAgain`.
