# OPS-1661: a late rescue let segments expire that it had never read

**Found by** a model that tested the operator's tools and had not written them, by reading. It was not shown on real processes, since it takes two recoveries and 30 days.

**How it would show.** An operator runs `rescue` after publishing has resumed. A second recovery loses a topic that was created since the first. Its segments, which may be the only copy, are deleted 30 days later although nobody has rescued them.

**Cause.** A rescue left an object `rescued` beside every partition of which its plan kept nothing. That is true of every newer topic too, whose segments the rescue rightly passes over.

**Fix.** That object is gone. A lost topic's segments are deleted only if the heights that [rescues have noted](bug-ops-1405.md) cover each of them, on its own branch. No release has written the object.

**Test.** `BackupWithColdHistoryTest#aLostTopicLeavesTheStoresAfterTheDefaultRetention`, in which one member's rescue passes over the topic.
