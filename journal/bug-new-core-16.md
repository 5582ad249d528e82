# NEW-CORE-16: after a lost trim, nodes disagree about every checkpoint (open)

**How it showed.** In a test, written for the sibling that [REC-3](bug-rec-3.md) left. A recovery lost a checkpoint that had trimmed a topic to its size limit. Two honest backups held all of the kept log. A liar supplied the lost trim point, with one kept batch
after it, and the three empty nodes took their logs up there. Small messages were then still logged, with changes of leader in between, but no checkpoint was.

**Cause.** The next checkpoint is computed from a node's own trim point. A node that has jumped agrees with the others once it has reached the checkpoint that proves its jump, and here it never does.
By reading, they agree again when the kept log is itself trimmed that far. For a limit on age that is at once. For a limit on size, or a shorter retention that was lost, it takes new messages, or a quorum that lowers the limit.
Until then the partition has no rekey checkpoint, and a reader from before the trim point is served only by the nodes that did not jump. A running node can be given such a trim point too.

**What was weighed.** None of these was built.

- To refuse every trim point whose checkpoint is given up. An honest node that was catching up has one, and may be the only holder of acknowledged messages after it. They would be lost, or no other node could catch up.
- To have `enact` take such a trim point only where nothing else leads on. That mends this test, and not a running node.
- To have the plan state a trim point, which the next checkpoint must then reach. That changes reports, bases and the rule for checkpoints, and 50,000 snapshots no longer fit a survey. It is the one that would be complete.

**Test.** `LostTrimPointTest#checkpointsGoOnThoughALiarSuppliesThatTrimPoint`, marked as expected to fail. Its control passes.
