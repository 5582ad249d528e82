# REC-2: retired node keys forged a message, or blocked the plan, through a recovery report

**How it showed.** Two liars that held three leaked, retired keys put a made-up lock in a report. In a partition without batches it became the base, and honest nodes certified a message that
nobody had sent. With a huge view in that lock, no plan could be made.

**Cause.** The planner took a lock unless some reported head was of a later epoch than its keys. Where no report has a head, that asks nothing. An inherited batch is not judged again.

**Fix.** A lock counts only if more than f of its keys are still in use, as for a certificate that stands alone. One of those is honest, so the batch is valid and its view has begun. A true lock that
matters has at most one retired key, since changes complete one at a time. A lock that fails this is neither a base nor a reason for a higher number, `enact` does not store it, and `sign` names its member.

**Siblings.** A lock of ATTESTs, which `enact` stores as a certificate, must pass as one. A claim on the governance log makes a report invalid outside group 0.

**Test.** `RetiredKeysInARecoveryTest`.

**Cost.** Each vote of a reported lock is looked at once more. No format changed.

**Second reading.** Tests found two more uses for leaked keys where a recovery has lost the rekey checkpoint: [NEW-CORE-4](bug-new-core-4.md) after the plan, and [NEW-CORE-5](bug-new-core-5.md) in it.
A certificate with a forged view seemed to gain nothing, since its anchor bounds the view. It did: see [NEW-CORE-7](bug-new-core-7.md).
