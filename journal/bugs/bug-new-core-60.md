# NEW-CORE-60: nodes on a lost branch of the governance log cannot be rebuilt once a topic has been created (open)

Nothing is lost, and no answer is wrong.

**How it showed.** A tester of the tools found it, on real processes, together with [NEW-OPERATOR-17](bug-new-operator-17.md). The tester rebuilt that group's nodes one at a time, as the guide said.
A topic had been created since the recovery, so no rebuilt node finished, and the group ended up halted. A recovery of that group mended it, with no loss. Without a new topic, each was ready within 6 s.

**Cause.** A rebuilt node may have voted in any partition that it learns of, so it needs q peers to let it rejoin there. Its peers on the lost branch do not know the new one.

**What was weighed.** A node could skip a partition that q peers are too far behind to know. That holds for the first two of seven. The third sees two peers that know it, and with two liars those could have been its quorum. Nothing was built.

**Test.** `FollowerOnALostBranchTest#evenIfATopicIsCreatedFirst`, marked as expected to fail.
