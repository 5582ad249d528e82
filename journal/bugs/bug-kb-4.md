# KB-4: one damaged block made a recovery lose intact messages unseen

**Found by.** A model that listed the known bugs from the documents and the code.

**How it showed.** A folder whose last block of one partition had rotted could not report. `sign` then asked for none of its batches, and showed no loss. `supply` also stopped at the first damage, even if another member held that block.

**Cause.** Damage failed the whole step, and each member's supply had to be one unbroken chain from its own disk.

**Fix.** `StoppedReplica` notes damage by partition, in every step. A report claims the last intact certificate, keeps all other partitions' locks, and lists the damaged partition's bare lock, which proves the loss. A read that fails is repeated for one certificate's batches, so that damage further on does not take them along. `supply` bridges damage with proven batches from the other members' files. That leaves the planner's rule of one chain for each member as it was, where joining chains in the planner would have touched its argument about lost branches. A damaged copy of the governance log is written as far as it goes.

**Cost and limits.** With the other fixes of recoveries and of level 3, the limit of `CoreWallTest` rose from 14,300 lines to 14,500. A report with damage has a further field, which the previous release cannot read.

**A lock above the damage.** A report now carries it with its batches. The planner counts it once the floor, or that member's bridged supply, leads to it. The member's head must not outrank that place, or a liar's unsupplied head could become the base.

**The rest of a damaged block.** Where another member's batches end inside such a block, `supply` reads on from there without the checksum. It hands those batches out only if their hashes lead to the block's certificate, and its signatures verify.

**What remains.** Each of these is shown as a `LOSS`.

- What follows a batch that nobody holds. No fix is possible: offsets have no gaps (P2), and each later batch names the lost one's hash.
- The batches before it in the same stored block. A block keeps only its last certificate, and a base needs a quorum's proof of its own, from which the new view starts. For blocks that are already stored those proofs are gone. A new kind of base, which the authorities' signatures alone prove, could keep them. It would change the view change, and was not tried.
- The rest of a block whose own certificate or table of lengths has rotted, or which was moved since, if no other member holds it.

**Test.** `RecoveryFromARottenDiskTest`: `aDamagedFolderReportsWhatItProves`, `theRestOfADamagedBlockIsKeptBehindAnotherMembersBatches` and `anotherMembersBatchesBridgeTheDamage`. `LockAboveDamageTest`.
