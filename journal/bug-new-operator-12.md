# NEW-OPERATOR-12: after a loss, two commands told the operator to wait for what would never come

**How it showed.** A tester of the operator's commands found it, on real processes, after a recovery with a loss. `tally status` said that a node on the lost branch was rebuilding, which it never finishes.
`tally anchor` said of a lost message's receipt that a checkpoint was due within a minute.

**Cause.** Only the node's log said that it was on a lost branch, once. And the error about the checkpoint ignored what the members said that the recovery had kept.

**Fix.** The counter `partitions.on-lost-branch` shows it, and `tally status` and `/ready` say what to do. The error says that the recovery may have given that batch up.

**Tests.** `MaintenanceTextTest#oneOnALostBranchIsNotSaidToBeRebuilding` and `ReadingHistoryTest#noCheckpointIsPromisedForAPositionThatARecoveryMayHaveLost`. Both failed before the fix.

**Cost.** One more counter, for which the replica looks at each partition when its health is sampled.
