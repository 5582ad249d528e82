# NEW-OPERATOR-40: one flipped bit made a recovery lose the intact messages that only that member held

**How it showed.** A tester of the core found it on real processes. Three of four members restored backups, and the fourth had one flipped bit in another topic. Its folder could not report, so it reported from an empty one, as it was told to.
`supply` then refused the old folder, `sign` showed no loss, and an intact, acknowledged message was gone.

**Cause.** `supply` ran only on a folder that had reported, and gave up on all partitions at the first damaged block. The error message did not mention it.

**Fix.** `supply` takes the recovery's number from the member's report, so it runs on a folder that has not reported. Damage ends only its own partition, which is named, and the command fails once it has written the rest. The error message and the guide give the steps. They begin with rebuilding the index [in a copy](bug-new-operator-43.md), since the damage may lie only there.
A damaged folder still does not report: its claims would count towards the floors, though it may be unable to enact the plan and then serve them. Another group's copy of the governance log still fails as a whole, since a part must not count as a copy.

**Tests.** `RecoveryFromARottenDiskTest` on real processes, `ReportMarkTest#aFolderThatHasNotReportedSuppliesOnceItsMemberHasAndStillCannotRun` and `LostDecisionsTest#aDamagedPartitionDoesNotKeepTheNextFromBeingSupplied`.

**Cost and limits.** `sign` cannot ask for this supply, because the report claims nothing. A batch for which the damaged folder holds only a lock is not supplied. What follows the damage in its own partition is lost if nobody else holds it, and is recorded only if a receipt proves it.
