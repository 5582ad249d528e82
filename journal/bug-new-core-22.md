# NEW-CORE-22: a liar can lead another group's running nodes onto a lost branch of the governance log (open)

**How it showed.** In a test, written after reading the fix of [REC-5](bug-rec-5.md). A recovery of group 0 lost a decision that no other group had, and whose certificate a liar had kept. The liar then sent it to a running node of another group, before the new log
had reached that height. The node applied it, and could take no later decision. So it learns of no new topic, revocation or limit, until its operator rebuilds it. Its log says so.

**Cause.** A following group takes any certified batch that continues its copy. It is told nothing of group 0's recoveries, and a lost batch keeps its certificate. The copies that `sign` demands do not help, because no honest node ever had this batch.

**What was weighed.** None of these was built.

- To have the parent group say what was kept, as it does to clients. A liar can send the batch before the node has heard that, even before the recovery has been enacted.
- To take a batch only once f + 1 members have offered it. One honest path would then no longer carry a decision, and a batch could still be lost afterwards.
- To let a node take decisions back. Its partitions, rows and stored state all rest on them, which is why it is rebuilt.

**The remedy** is in the [guide](../docs/guides/recovery.md#what-can-be-lost): rebuild such nodes one at a time. Since [NEW-CORE-21](bug-new-core-21.md) a lying peer cannot prevent that.

**Test.** `LostRevocationTest#aRunningNodeOfTheOtherGroupIsNotLedOntoTheLostBranch`, marked as expected to fail. Its control passes.
