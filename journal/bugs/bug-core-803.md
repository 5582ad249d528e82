# CORE-803: an abandoned replacement keeps groups from being added (open)

**Found by.** A model that tested the fixes of governance and had not written them.

**How it shows.** A quorum approved a replacement and did not enact it. `tally group add` was refused, with the advice to reject the proposal, which was refused too.

**Cause.** Since the fix of [KB-10](bug-kb-10.md), a pending replacement bars new groups, and an approved proposal takes no vote. That bug was worse, so its fix stays.

**What was done.** The refusal names the ways out that exist. Letting a quorum reject an approved change would end the wait, and was not tried.

**Test.** `ThirdLevelTest#aReplacementThatWasApprovedAndThenRejectedByAllHoldsUpNoGroup`, marked as expected to fail.
