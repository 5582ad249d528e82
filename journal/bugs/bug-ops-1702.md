# OPS-1702: `sign` does not foretell a halt where the stores lack a resume point (open)

**Found by** a model that tried the fix of [OPS-1701](bug-ops-1701.md) and had not written it, on real processes with four members.

**How it showed.** Every store lost its oldest segment. Two members lost their disks, and their stores' resume points too. `sign` printed the `LOSS` and did not refuse, and the partition stayed halted. With the resume points in place it went on.

**Cause.** `ScarceHistory` counts a store that goes on behind a hole as past it. Its node only gets there by a resume point, and a report does not say whether there is one.

**Not fixed.** Nothing was tried, for lack of time. A report could count such a store only if its resume point lies behind the hole.

**Test.** `BackupWithColdHistoryTest#withoutAResumePointThereTheHaltIsForetold` is expected to fail. Its control is `aStoreThatGoesOnBehindAHoleCountsAsPastIt`. Both check only what is foretold. Simulated nodes store resume points but never ask for them, since they lack `Effects.findResumePoint`. So when both plans were enacted there, the partition stayed halted in both, and only the real processes show the difference.
