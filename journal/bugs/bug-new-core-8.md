# NEW-CORE-8: below a base that a leaked key had made up, an honest member certified a lost rival

**How it showed.** In a test, written after reading the fix of [NEW-CORE-5](bug-new-core-5.md). One leaked key completed a lock on two batches, the rivals of one that was certified. A recovery had no honest copy of that one, so
the lock was the base. A liar then showed the lost certificate to one honest member, which certified it. The rule that readers go by would have taken it too.

**Cause.** A certificate that is lower than the base, and does not outrank it, was taken for an ancestor's. That holds of a true lock, by Lemmas 1 and 2, and not of one that was made up.

**Fix.** If the base is a lock with a retired key, and at most f reports hold it, the plan states how many heights lie between it and the last certified batch on the way to it (`RecoveryPlanner.doubtedBelow`). Replicas and readers take no proof
from before the recovery at those heights. The base's own certificate covers them. To leave such a lock out was rejected, because it may be true and hold acknowledged messages.

**Test.** `RivalLockInAReportTest#whereItIsKeptTheLostRivalIsCertifiedNowhere`, which fails if the plan doubts nothing.

**Cost.** Each base has 2 bytes more, in a plan, a survey and a `KeptHead`. If the lock is true after all, a node that did not report and whose head lies at a doubted height must be rebuilt.

**Second reading.** A test showed that a further recovery dropped the doubt: see [NEW-CORE-13](bug-new-core-13.md). Another showed that readers lacked the replica's rule of rank: see [NEW-CORE-14](bug-new-core-14.md).
