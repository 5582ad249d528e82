# KN-49: after a recovery, a guest without a position could never again start at the end

**Found by** the model that built [guests](../guests.md), by reading.

**How it showed.** For 30 days after a recovery of its registers' nodes, a reader without a saved position may not start at the end, since it may have lost one. For a guest those days never ended.

**Cause.** They count from the date at which the plan was put in the governance log. A guest cannot read that log, and its excerpt had no such date.

**Fix.** From level 5 the excerpt has the date of each group's last recorded recovery. The guest believes it as it does the rest, on equal answers.

| Option | Why not |
|---|---|
| Send it on every connection of level 5 | Before the vote, old and new members would give unequal answers, and no quorum would confirm any. |
| Send the signed plans | They name members and losses, which are not a guest's affair. |

**Test.** `ExcerptWriterTest#aGuestLearnsWhenTheLastTrueRecoveryWasRecorded`. It ends at the date that `RecoveredRegisters` asks for. No run has let the 30 days pass.

**Cost.** 14 bytes for each group that has been recovered. A node now checks a recovery's record when it is logged, and at each start, where it used to wait until somebody asked. A forged one costs a few checks of signatures, within its sender's share of the governance log. Below level 5 the bug stays.
