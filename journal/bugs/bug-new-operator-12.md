# NEW-OPERATOR-12: a node on a lost branch was said to be rebuilding

**How it showed.** A tester of the operator's commands found it, on real processes, after a recovery with a loss. `tally status` said that a node on the lost branch was rebuilding, which it never finishes.

**Cause.** Only the node's log said that it was on a lost branch, once.

**Fix.** The counter `partitions.on-lost-branch` shows it, and `tally status` and `/ready` say what to do.

**Sibling.** `tally anchor` told the operator to wait in vain too: [NEW-CLIENT-33](bug-new-client-33.md).

**Test.** `MaintenanceTextTest#oneOnALostBranchIsNotSaidToBeRebuilding`, which failed before the fix.

**Cost.** One more counter, for which the replica looks at each partition when its health is sampled.
