# NEW-CORE-33: a node that had taken a forged view could not serve that batch while the partition was idle

**How it showed.** The [sixth reading of the core](../checks/the-sixth-reading-of-the-core.md) found it, in the test of [NEW-CORE-32](bug-new-core-32.md). The node had no checkpoint that could anchor the batch, so a reader that reached only this node could not get past it.

**Cause.** An idle partition makes no checkpoint. A first fix asked for one when the node saw the views fall, and a restart made it forget that.

**Fix.** The forged certificate is the node's lock, which is on its disk. A node whose lock lies below its certified head wants a checkpoint, as it does after it has let go of a batch. The new certificate ends that state.

**What remains.** By reading: nobody can ask for a checkpoint of the governance log. There the node waits for the next decision, and until then readers need another member. They take nothing false meanwhile.

Two fixes for that were weighed, on paper. If any member could ask for a checkpoint of the governance log, a liar could fill a log that is kept for ever, and under a limit it could use the checkpoints up first.
The node could also serve the batch under a later batch's certificate, but the thieves can forge more certificates in a row than a range may hold. `#andAlsoInTheGovernanceLog` is marked as expected to fail.

**Tests.** `ServedForgedViewTest#andItHasACheckpointMadeByWhichAReaderCanTakeTheFirstBatchFromIt` and `#evenIfItRestartsFirst`, which fail without the fix.

**Cost.** One checkpoint for each such attack.
