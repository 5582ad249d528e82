# OPS-211: one member could steer a recovery by emptying the others' copies of the governance log

**Found by.** A model that tested the operator's tools and had not written them.

**How it showed.** Each copy was cut after its first line. `sign` counted them, the recovery lost a revocation, and group 1 stopped.

**Cause.** Batches prove themselves, so the file was not signed. But nothing proves that none is missing.

**Fix.** `SupplyFile` ends with the node's signature over all its parts, its kind and the recovery's number. Only such a copy counts, and `sign` shows its height. Signing the height alone would have let a liar swap certificates for ones that only retired keys vouch for. The batches of an unsigned file are still used, and a plan that a quorum has approved needs no copies, so old folders can be signed again.

**Cost.** A new last part, which the previous release calls invalid. An honest copy from an empty folder still counts, since after a loss of all disks there is no other. It shows as height 0.

**Test.** `RecoverySignKnowsOfAddedGroupsTest.oneGroupsCopiesDoNotStandForAnothers`.
