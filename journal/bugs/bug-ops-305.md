# OPS-305: the governance log in another group's backup was left out, and nothing showed it

**Found by** a model that had not written the code, on real processes with four members and two groups.

**How it showed.** Between the backups of group 0 and of group 1, a topic was created and an app was revoked. All disks were lost, and every member supplied with `--from`. `sign` showed no loss. Afterwards the topic did not exist, and the revoked app published again.

**Cause.** The copy of the governance log was written from the node's own folder alone. And nothing compared the groups' recoveries.

**Fix.**

- The copy is written from the same list of sources as the batches, with later recoveries first. A backup of several groups may lack one.
- One command also writes it for groups beyond the fourth that are being recovered. Those share a file, which keeps what it had.
- For group 0, `sign` reads the heads in the other groups' folders beside it. A governance height that one of them names, and that is not kept, is a `LOSS`. It reads their files and not their plans, so it does not depend on whether those can be signed.
- `rescue` writes all messages of a topic whose creation a data folder holds and group 0's plan loses.

**What remains.** If only an object store holds such a topic, `sign` shows the `LOSS` in the governance log, but `rescue` does not write its messages. No folder then shows which partitions the lost decisions placed.

**Test.** `FoldersHandedInTest#theGovernanceLogInAnotherGroupsOldFoldersIsKept`, `#decisionsThatAnotherGroupsBatchesNameAreALossOfGroupZero`, `#aTopicOfAnotherGroupThatLosesItsCreationIsRescued` and `#aBackupOfSeveralGroupsMayLackOne`.

**Cost.** Each old folder is opened once more.
