# KB-17: a liar fed a lost branch to an empty node

**Found by.** A model that listed the known bugs from the documents and the code.

**How it showed.** A rebuilt node reached a liar first, stored batches that a recovery had given up, and never voted in that partition.

**Cause.** It took any certified history from its first peer, before it had heard of the recovery.

**Fix.** After a start, the core takes no peer's range or lock until q − 1 peers have stated no later recovery than its own. A quorum enacted the recovery, and shares an honest member with those, unless that member is this very node.

**Cost.** A node that starts while fewer than q members run serves what it has, and no longer catches up until they do.

**The exception (CORE-802).** A model that tested the fix and had not written it showed it on four real members. A node with amnesia now waits for q others, as it does to rejoin.
So it fetches nothing while f others are down, when the group is halted anyway. `norIfAllItsFirstPeersDenyTheRecoveryOrHaveMissedIt` shows that.
`DiskTroubleTest#aWipedMemberDoesNotVoteUntilFiveOthersHaveLetItRejoin` demanded that such a node catch up from four peers. It cannot tell those from two liars and two stale members, so that test now demands that it wait for the fifth.

**Test.** `LostBranchTest#aLiarCannotFeedItToAnEmptyNodeThatHasYetToHearOfTheRecovery`. `ForgottenLostTopicTest` needs a node that has been fed, so there five peers now hide the recovery in place of two.
