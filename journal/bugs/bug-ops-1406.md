# OPS-1406: a plan kept a log that nobody could serve

**Found by** a model that tested the operator's tools and had not written them, on real processes with four members.

**How it showed.** Two members lost their disks, and the other two their cold stores. The plan showed no `LOSS`. Afterwards the rebuilt nodes stayed 26 batches behind and did not vote in that partition, so it took no message. With the stores in place all was kept.

**Cause.** `RecoveryPlanner.floorOf` takes f + 1 heads as proof that an honest node can serve the log up to there. A report read only the head, and said nothing of holes below it.

**Fix.** A report lists its holes, which `HoleList` finds from the index and the names in the object store. A store that is down counts as a hole, since one that is lost for good often looks just so.
`ScarceHistory` finds the heights below a floor that no more than f reporters claim. `sign` names those who do, or prints a `LOSS` if nobody does. If fewer than a quorum are past such a hole, it refuses and says how to go on:
the holders report from empty folders and supply from their old ones. The hole is then damage like any other. Another member may bridge it, and otherwise the plan ends before it, lists the loss through [the supply's last certificate](bug-ops-1408.md), and the partition goes on.

**What else was weighed,** on paper.

- A report could claim only what lies before its first hole. But the holders could then not enact the plan, and once they had emptied their folders, nobody would serve the floors of all the other partitions. It would also give up a log that a quorum can go on with.
- The plan could state a trim point behind the hole, which would lose only what is gone. But nodes and readers take a trim point only from a certified checkpoint, so it needs a new kind of proof in both. It would also destroy what a store that comes back still holds.
- Rebuilt nodes could take a resume point from a supply. No certificate proves its marks of retention, and a stopped node has them only for its head. Without them the nodes would expect different checkpoints.

**Cost and limits.** The intact messages behind the hole lose their place in the log and must be rescued, as in [KB-4](bug-kb-4.md). A report has a further field, and takes one look-up in the index for each block and a listing of the store. That time was not measured on a large node.
A report finds no rot below its head. A liar that claims the missing heights hides the `LOSS`, and `sign` then says only that they rest on its word. A hole that the plan keeps is printed, and is not in the governance log. The limit of `CoreWallTest` rose by 182 lines for this and OPS-1408.

**Tests.** `BackupWithColdHistoryTest#aTopicGoesOnAfterARecoveryThoughEveryStoreHasLostItsOlderMessages`, which now follows the advice of `sign`, and the two cases after it. `RecoverCommandTest#noPlanIsSignedUnawaresThatKeepsWhatNobodyCanRead`.
