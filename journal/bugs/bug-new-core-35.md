# NEW-CORE-35: a lost batch stopped a subscriber of the new log with a false `DIVERGED`

**How it showed.** The simulator found it, with `--losses` and seed 721168. An app restarted from a position in the log of recovery 3, while too few members answered to say what was kept. A liar that denied the recoveries
served a lost batch of that height, from before them. The subscriber stopped with `DIVERGED`, though its position was good (promise 6).

**Cause.** Any certified batch that contradicted a saved position ended the reading, unless it was known to be lost.

**Fix.** A position [states its recovery](bug-new-sim-8.md). Until a quorum has said what was kept, a contradicting proof from an earlier recovery only shows that its server may be stale, and the subscriber tries another member.

**Siblings.** A lost checkpoint's trim point did the same. So did a lost batch in a stripe of a backlog: a stripe from an earlier recovery than the cursor's now gives the partition back to its subscription.

**What remains.** A subscriber that gets no quorum still stops at a contradicting batch of a later recovery, though a third may have undone that one and kept its position. That is [NEW-CORE-61](bug-new-core-61.md).

**Test.** `KeptPositionAndALostBranchTest#itIsNotToldThatItHasDiverged` and `#norIfALostBatchIsFetchedOutOfTurn`, which fail without the fix.

**Cost.** If a still later recovery has gone back to the earlier branch, `DIVERGED` waits until a quorum answers. Nothing is delivered meanwhile.
