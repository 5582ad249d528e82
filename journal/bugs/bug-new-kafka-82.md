# NEW-KAFKA-82: a commit was dropped because another process with the same client ID had committed

A tester of the gateway found it on real processes, in the first fix of [NEW-KAFKA-80](bug-new-kafka-80.md).

**How it showed.** With no fault, a consumer that assigns itself partitions took one over from a younger process. Its `commitAsync` was dropped, for all its partitions, so records were processed twice. No confirmed commit was lost.

**Cause.** The gateway knew such consumers by their client ID, which by default is the same in every process. So the commit looked like a late one from a connection that had been given up.

**Fix.** Only consumers that have joined their group are held to the order of their connections.

**Test.** `CommitOrderTest#soMayAConsumerThatAssignsItselfAPartitionWhichAnotherHasCommitted`, which fails without the fix.

**Since.** That reopened NEW-KAFKA-80 for the others. They go by their client IDs again, but may commit on top of an offset that they have asked for: `CommitUnderWayTest#aConsumerThatGoesOnFromAYoungerTwinsOffsetNeedsNoSecondTry`.
