# NEW-CORE-36: creating a topic made `tally status` call a healthy group halted

**How it showed.** A tester of the operators' commands found it, on real processes with no fault. While topics were being created, 2 of 18 runs of `tally status` called a following group halted and advised `tally recover`, and `/ready` gave 503 now and then.

**Cause.** In a following group a node is silent in a new partition until a quorum has it, for about three heartbeats. Its status counted that as abstaining, which operators' tools take for lost votes. All nodes are in that state together.

**Fix.** The status leaves out a partition that the node has had for under eight heartbeats, if nothing else keeps it silent there. One that takes longer to spread still counts. No rule for voting has changed.

**Test.** `NewTopicStatusTest`, which fails without the fix. `GroupsTest#aNodeSaysNothingInAPartitionUntilAQuorumOfItsGroupKnowsOfIt` shows the longer wait.

**Cost.** None.
