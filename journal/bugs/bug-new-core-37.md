# NEW-CORE-37: a following group that came back trimmed under a retention that had been lengthened

**How it showed.** A tester of the operators' commands found it, on real processes with no liar. Group 1 was paused or down while a topic's retention was raised from 25 s to 30 days. When it came back it trimmed the topic's messages for good,
even with group 0 in reach.

**Cause.** A following node could not tell that its governance log was old. The overdue checkpoint went out at once, and the decision took some heartbeats to arrive.

**Fix.** After a start with a governance log, or a pause of over 2 s, a node asks the parent group for its own last batch again (`ParentCheck`). An answer that ends there shows that the member has no more. Until 3 s after q members have answered so,
the node proposes no checkpoint, times no leader for one, and prepares none that trims. No message has changed.

**What remained.** The wait ended after ten minutes, and a group that ran on without hearing its parent did not wait at all. [NEW-CORE-39](bug-new-core-39.md) has replaced this fix, and its cost.

**Test.** `MissedDecisionsTest#itTrimsNothingUnderARetentionThatHasBeenLengthened`, after a pause and after a restart, and its control. The voters' part has no test of its own.

**Cost.** A following node's checkpoints wait about 4 s after each start or pause, and up to ten minutes if fewer than q nodes of its parent group answer.
