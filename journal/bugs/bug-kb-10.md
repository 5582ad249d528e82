# KB-10: an expelled member kept its node in a group that was added meanwhile

**Found by.** A model that listed the known bugs from the documents and the code.

**How it showed.** A replacement was approved, a group was added, and the replacement was enacted without a node there.

**Cause.** Only the votes checked that it had a node in every group. An enactment's effect must follow from its batch alone, since a verifier may not know the group.

**Fix.** From level 3 on, no group is added while a replacement is pending. That gives a liar nothing, since a group takes every member's consent anyway. Approvals can also be signed offline, so replicas keep a replacement that lacks a group out of the log, as they do a withdrawn one. That rule alone would have let a leaver that holds a signed charter void its own expulsion. Clients apply both rules at every level.

**Tests.** `ThirdLevelTest.noGroupIsAddedWhileAMemberIsBeingReplaced` and `WithdrawnChangeTest.aMemberIsNotReplacedWhileItWouldKeepItsNodeInAnAddedGroup`.
