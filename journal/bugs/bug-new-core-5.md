# NEW-CORE-5: one leaked key made a plan keep a rival of an honest member's certified batch

**How it showed.** In a test, written after reading the fix of [REC-2](bug-rec-2.md). A lying leader has two honest members prepare a longer rival of what the others certify. A key is changed, and leaks, which completes a lock on the rival.
At a recovery all that is left is an honest backup from before the change. The plan kept the rival in place of that member's certified batch.

**Cause.** The lock has more than f keys in use, and no report has a head from after the change. The planner went by rank, and did not ask whether the lock extends what it outranks.

**Fix.** A lock does not count if it contradicts a reported or supplied certificate of the same recovery's views that does not outrank it (`RecoveryPlanner.refutes`). By Lemmas 1 and 2 no true lock does.

**Sibling.** If the backup holds only a lock on the true batch, and no certificate, the two locks look alike. There is then no plan until the authorities leave out one of the two reports, and name its member.

**Test.** `RivalLockInAReportTest`, for both.

**Cost.** Liars who hold such a lock can make the authorities choose.

**Second reading.** By reading, a made-up lock of a later view has an honest vote there, and so extends what was committed. A test showed that a made-up *certificate* could still outrank an honest member's: see [NEW-CORE-7](bug-new-core-7.md).
