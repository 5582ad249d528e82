# KB-3: a recovery dropped what the cold stores held

**Found by** a model that listed the known bugs from the documents and the code.

**How it showed.** Seven members recovered from backups that were older than their stores. All 1,000 messages that were logged since were lost, and `sign` showed no loss.

**Cause.** `BackupUpdate` applied only what the store had deleted since the backup. Nothing listed segments beyond the folder's head, and the store did not say which partitions exist, what the governance log decided, or which branch a recovery had given up.

**Fix.** The node stores those facts as they change, in an inventory and a whole copy of the governance log. `report` and `supply` adopt the stored recovery, and append every sealed and certified block that continues the log and was not given up. `enact` does not, since the plan is signed by then. A restored or empty folder is refused while the store is down, where a note was easy to overlook.

A jump to the resume point would have been quicker. It was rejected because it drops what the disk holds below that point, and would claim segments that nobody has read.

**Cost and limits.** The command reads all the history that the folder lacks, and lets it leave the disk again when that is short. There is one new kind of object, and a small object for each decision. [OPS-405](bug-ops-405.md) has since replaced the list of partitions. What had not been uploaded is lost as before.

**Test.** `ColdFolderTest`, the three tests that begin with `aRecovery`, and `ReportDuringAnOutageTest`.
