# CORE-803: an abandoned replacement kept groups from being added

**Found by.** A model that tested the fixes of governance and had not written them.

**How it showed.** A quorum approved a replacement and did not enact it. `tally group add` was refused, with the advice to reject the proposal, which was refused too.

**Cause.** Since the fix of [KB-10](bug-kb-10.md), a pending replacement bars new groups, and an approved proposal took no vote.

**Fix.** From level 3 it takes rejections, by the rules for an open one. It is open again if it loses its quorum. Replicas already keep an enactment with a withdrawn approval out of the log.

**Cost.** A liar that has proposed or approved a change can take that back for a little longer. Honest members then approve or propose it in its place.

**Tests.** `ThirdLevelTest`: `aReplacementThatWasApprovedAndThenRejectedByAllHoldsUpNoGroup` and `anApprovedChangeIsOpenAgainOnlyOnceItHasLostItsQuorum`.
