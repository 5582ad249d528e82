# NEW-CORE-22: a liar could lead another group's running nodes onto a lost branch of the governance log

**How it showed.** The fourth reading of the core found it, in a test written after reading the fix of [REC-5](bug-rec-5.md). A recovery of group 0 lost a decision that no other group had, and whose certificate a liar had kept. The liar then sent it to a running node of another group, before the new log
had reached that height. The node applied it, and could take no later decision until its operator rebuilt it.

**Cause.** A following group took any certified batch that continued its copy, and a lost batch keeps its certificate. The copies that `sign` demands did not help, because no honest node had this batch.

**Fix.** A node takes a batch once f + 1 members offer it, in the parent group or its own (`GovernanceOffers`). So an honest node holds it. On a first offer it asks 2f further members at once.

That rule alone would strand a decision that had reached one or two nodes when the parent group failed, and those nodes would soon refuse their peers' batches. So after 1 s one offer is enough, if no other contradicts it and the batch is dated within 30 s of the node's clock.
With the worst honest clocks such a batch is 90 s old. The node then has it before a recovery collects its copy, and the plan keeps it. `tally recover supply` sees to that: it makes no copy until the member's report is two minutes old.
An older batch is taken from one member only where the group is stuck: see [NEW-CORE-29](bug-new-core-29.md).

**What else was weighed.** To have the parent group say what was kept comes too late, since a liar can send the batch before the recovery is enacted. To let a node take decisions back would undo its partitions, rows and stored state.

**Siblings.** A rebuilt node is now safe from a liar in the parent group too, which [NEW-CORE-21](bug-new-core-21.md) left. Where an honest node holds a lost batch, because the plan did without its copy, it and two liars can still pass that on.

**Tests.** In `LostRevocationTest`, `aRunningNodeOfTheOtherGroupIsNotLedOntoTheLostBranch` and `norByTwoLiarsThatKeepOfferingItFromBothGroups`. `aNewDecisionStillSpreadsFromOneNode` and `GroupsTest#oneHonestNodeOfTheParentGroupIsEnough` show the exception, and `OtherGroupsAfterALossOfGovernanceTest` the wait.

**Cost.** A decision takes one more round trip for each step down the tree, and each node is sent it about 2f + 1 times. With fewer than f + 1 sources it takes 1 s more, and one that is over 30 s old waits until f + 1 members can be reached, or the group is stuck. A recovery of group 0 of several takes up to two minutes more.
