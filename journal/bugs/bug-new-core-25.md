# NEW-CORE-25: a trim point under a forged view stopped a subscriber with a false `DIVERGED`

**How it showed.** In a test, written after reading the fix of [NEW-CORE-11](bug-new-core-11.md). With three leaked keys, a liar certified a true checkpoint from after a recovery again, in a view from before it. A subscriber that had not yet heard what was kept
jumped to its trim point. When it did hear, it took that place for a lost one, and stopped.

**Cause.** NEW-CORE-11 had a subscriber date a range by its anchor. It still dated a trim point by the certificate's own view.

**Fix.** A trim point is dated as a range is.

**Siblings.** Heads, latest checkpoints and a publisher's last slice are still dated by their own view. An honest member's later proof outranks one with a forged view there. That is by reading, and has no test.

**Test.** `ReadUnderAForgedViewTest#aTrimPointFromAfterTheRecoveryIsNotTakenForALostOne`, which failed before the fix.

**Cost.** None.
