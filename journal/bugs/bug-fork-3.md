# FORK-3: in a following group, a recovery did not close the old views

**How it showed.** After a recovery that lost nothing, a message was acknowledged in a new topic and then replaced at all five honest members. It took two liars, two members that had missed the recovery,
and one reporter that lost its disk afterwards.

**Cause.** The proof assumed that a node which has halted remembers that. In group 0 a wiped reporter must rejoin the governance log in the new views. In a following group it took up new partitions
without any view change, once q peers were not ahead in the governance log. Only two honest peers stated the recovery, which is too few to believe, so it voted in view 0 with the liars and those who had missed it.

**Fix.** `GovernanceFollower.confirmNoneLacking` does not count a peer that has stated a recovery which the node does not know. Any q others include an honest reporter.

**Sibling.** The same proof fails in any group if a node reports, then runs from another folder and rejoins the old views, and its authority still signs with that report. `tally recover report` now leaves a mark
beside the data folder (`ReportMark`), and until a quorum has approved the recovery the node starts from no folder that has not reported
(`StartupTest#aNodeThatHasReportedForARecoveryStartsFromNoFolderThatHasNot`). No rule in the code can close this wholly. A new machine with the old keys cannot be told from one that never reported, its peers
have not heard of the report, and the authority signs offline. There the [guide](../../docs/guides/recovery.md#recovering) has the operator report again.

**Test.** `ForgottenRecoveryTest`, which failed before the fix. The planted bug `follower-forgets-a-recovery` is the old code.

**Cost.** A liar can keep itself out of that count by stating a recovery that never was. It could do so before, by overstating its height.

**Second reading.** By reading, a wiped reporter cannot come back in the old views of a following group, since any q others include an honest reporter. A test found that a node which missed the recovery
relied on disks that it had excused: see [NEW-CORE-2](bug-new-core-2.md).

The mark could not be written under the shipped service, and missed a data folder with another name: see [NEW-OPERATOR-1](bug-new-operator-1.md).
