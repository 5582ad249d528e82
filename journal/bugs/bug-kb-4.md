# KB-4: one damaged block made a recovery lose intact messages unseen

**Found by.** A model that listed the known bugs from the documents and the code.

**How it showed.** A folder whose last block of one partition had rotted could not report. `sign` then asked for none of its batches, and showed no loss. `supply` also stopped at the first damage, even if another member held that block.

**Cause.** Damage failed the whole step, and each member's supply had to be one unbroken chain from its own disk.

**Fix.** `StoppedReplica` notes damage by partition, in every step. A report claims the last intact certificate, keeps all other partitions' locks, and lists the damaged partition's bare lock, which proves the loss. A read that fails is repeated for one certificate's batches, so that damage further on does not take them along. `supply` bridges damage with proven batches from the other members' files. That leaves the planner's rule of one chain for each member as it was, where joining chains in the planner would have touched its argument about lost branches. A damaged copy of the governance log is written as far as it goes.

**Cost and limits.** With the other fixes of recoveries and of level 3, the limit of `CoreWallTest` rose from 14,300 lines to 14,400. A report with damage has a further field, which the previous release cannot read. Damage still takes its whole stored block, which may hold several batches. What follows a batch that nobody holds stays lost, because a log has no gaps. So do batches that a folder holds only under a lock above its damaged head. Both are shown as a `LOSS`.

**Test.** `RecoveryFromARottenDiskTest`: `aDamagedFolderReportsWhatItProves` and `anotherMembersBatchesBridgeTheDamage`.
