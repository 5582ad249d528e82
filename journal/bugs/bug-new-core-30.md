# NEW-CORE-30: a subscriber that had read a lost batch did not stop

**How it showed.** In a test, written after reading the fix of [NEW-CORE-25](bug-new-core-25.md). A recovery's base was a lock, so it was certified in the new views. Two liars showed that certificate to a subscriber which reached nobody else,
and then the lost batch that had followed the base. When the others came back, the subscriber heard what was kept, and raised no `DIVERGED`. It takes one recovery with a loss, and no leaked key.

**Cause.** A subscriber dated its place by the latest recovery in any certificate that it had seen. The lost batch thus passed for one from after the recovery.

**Fix.** The place is judged by the view of the proof that covered it, which the cursor keeps since [NEW-SIM-8](bug-new-sim-8.md). The latest recovery still serves to refuse a lost checkpoint.

**Siblings.** By reading, an old batch with an anchor from after the recovery, and a start at the earliest trim point, raised that date in the same way, and the fix covers both. A publisher and the reader of the governance log already go by their last proof.

**Test.** `LostBatchAfterARenewedBaseTest`, with a new log that is shorter, as long and longer. All three failed before the fix.

**Cost.** None.
