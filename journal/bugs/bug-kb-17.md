# KB-17: a liar fed a lost branch to an empty node

**Found by.** A model that listed the known bugs from the documents and the code.

**How it showed.** A rebuilt node reached a liar first, stored batches that a recovery had given up, and never voted in that partition.

**Cause.** It took any certified history from its first peer, before it had heard of the recovery.

**Fix.** After a start, the core takes no peer's range or lock until q − 1 peers have stated no later recovery than its own. A quorum enacted the recovery, and shares an honest member with those, unless that member is this very node.

**Cost.** A node that starts while fewer than q members run serves what it has, and no longer catches up until they do.

**The exception (CORE-802).** A model that tested the fix and had not written it showed it on four real members. Nobody lied there, but a restored member had forgotten the recovery too.
A node with amnesia now needs q − 1 peers that say that they remember their votes, or any q. `norIfAllItsFirstPeersDenyTheRecoveryOrHaveMissedIt` shows that.

**An attempt that failed.** Such a node always waited for q others. That ended the bug, but a rebuilt member then neither caught up nor answered while f others were down. `ReturningMemberTest` and `DiskTroubleTest` demand that it does, so it was undone.

**What remains.** All f liars were among those that enacted, the other f that did are out of reach, and f members have missed the recovery. What the node then hears is just what it hears in those two tests, and its disk is as empty.
Only a record that outlives its data folder could tell them apart, and none outlives its machine. `norIfThoseThatDenyItAreLiarsWhoSayThatTheyRememberTheirVotes` is marked as expected to fail.

**Test.** `LostBranchTest#aLiarCannotFeedItToAnEmptyNodeThatHasYetToHearOfTheRecovery`. `ForgottenLostTopicTest` needs a node that has been fed, so there four peers now hide the recovery in place of two.
