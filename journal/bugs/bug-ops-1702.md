# OPS-1702: `sign` does not foretell a halt where the stores lack a resume point

**Found by** a model that tried the fix of [OPS-1701](bug-ops-1701.md) and had not written it, on real processes with four members.

**How it showed.** Every store lost its oldest segment. Two members lost their disks, and their stores' resume points too. `sign` printed the `LOSS` and did not refuse, and the partition stayed halted. With the resume points in place it went on.

**Cause.** `ScarceHistory` counts a store that goes on behind a hole as past it. Its node only gets there by a resume point, and a report does not say whether there is one.

**Fix.** A report states the holes of a store beyond its folder's log only if the store has a resume point behind the last of them. Only with those holes does it count as past the gap. Its last certificate is in the report either way, so a loss still shows.

| Option | Why not |
|---|---|
| A new field in the report | The previous release could not read it, and leaving the holes out says the same. |
| Count a resume point between two holes | The report would pass for a holder of the second. `sign` may now refuse where that one would have been filled by a peer, and the refusal has its remedies. |

**Test.** `BackupWithColdHistoryTest#withoutAResumePointThereTheHaltIsForetold`, which was marked as expected to fail. Its control is `aStoreThatGoesOnBehindAHoleCountsAsPastIt`. Both check only what is foretold. Simulated nodes store resume points but never ask for them, since they lack `Effects.findResumePoint`. So when both plans were enacted there, the partition stayed halted in both, and only the real processes show the difference.
