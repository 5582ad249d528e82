# NEW-OPERATOR-16: a following group on a lost branch of the governance log looked healthy

**How it showed.** A tester of the tools found it, on real processes, after a recovery of group 0 with `--without-other-groups` had lost a decision that group 1 held.
No node of group 1 would ever take a decision again. Yet `tally status` had no remark, and `/ready` was 200.

**Cause.** The counter of [NEW-OPERATOR-12](bug-new-operator-12.md) looked only at the partitions that a node votes in.

**Fix.** `LostGovernance` counts the copy of the governance log too, once f + 1 members' nodes in the parent group have contradicted it with a batch of a recovery that it does not know.
So neither liars nor parents on a lost branch can have a sound node called lost. Since [NEW-OPERATOR-17](bug-new-operator-17.md) that also shows while the kept log is the shorter one, and stops the node's votes for messages.

**Sibling.** The same tester saw `tally anchor` say that a checkpoint was due, for a receipt of a lost topic whose name had been used again. [NEW-CLIENT-33](bug-new-client-33.md) had missed that. It now fails with `DIVERGED`, as a subscriber does.

**Tests.** `FollowerOnALostBranchTest#theNodesThatHoldLostDecisionsSaySoAndLogNothingOfAnAppThatHasBeenRevokedSince` and `TrimmedPositionAfterALossTest#norIsOneForAnEarlierTopicOfTheSameName`. Both fail without the fix.

**Cost.** None.
