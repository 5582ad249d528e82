# NEW-OPERATOR-17: a following group on a lost branch of the governance log goes on under its old rules

**Open.**

**How it showed.** A tester of the tools found it, on real processes, together with [NEW-OPERATOR-16](bug-new-operator-16.md). An app that was revoked after the recovery had a message logged and acknowledged in group 1.
The tester then rebuilt that group's nodes one at a time, as the guide said. A topic had been created since the recovery, so no rebuilt node finished, and the group ended up halted. A recovery of group 1 mended that, with no loss.
Without a new topic, each was ready within 6 s.

**Cause.** A node cannot leave a branch of the governance log, and nothing stops it from voting under that branch's rules. Its peers on that branch do not know a new partition, so they cannot let a rebuilt node rejoin there.

**What was done.** The operator is now told, and the guide says when a rebuild needs a recovery after it. To have such a node stop voting changes the rules of consensus, and would halt the group for the length of the rebuild. It was not tried.

**Test.** `FollowerOnALostBranchTest#theyLogNothingOfAnAppThatHasBeenRevokedSince`, marked as expected to fail. The halt has no test.
