# OPS-1406: a plan keeps a log that nobody can serve (open)

**Found by** a model that tested the operator's tools and had not written them, on real processes with four members.

**How it shows.** Two members lost their disks, and the other two their cold stores. The plan showed no `LOSS`. Afterwards the rebuilt nodes stayed 26 batches behind and did not vote in that partition, so it took no message. With the stores in place all was kept.

**Cause.** `RecoveryPlanner.floorOf` takes f + 1 heads as proof that an honest node can serve the log up to there. A report reads only the head, and says nothing of holes below it.

**What was weighed,** on paper. Nothing was built.

- A report could claim only what lies before its first hole. The plan would then show a `LOSS`, but would give up every intact message behind the hole.
- The plan could state a trim point behind the hole, which would lose only what is gone. But nodes and readers take a trim point only from a certified checkpoint, with the sequence table there. So it needs a new kind of proof in both.

**Test.** `BackupWithColdHistoryTest#aTopicGoesOnAfterARecoveryThoughEveryStoreHasLostItsOlderMessages`, marked as expected to fail. It has seven members, and fails where a running node cannot read a batch that the plan kept. With the stores in place it passes.
