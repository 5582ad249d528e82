# KN-26, REV-315: diagnoses named the wrong cause or the wrong page

**Found by** models that had not written the code: KN-26 [on real processes](../checks/forking-the-leave.md), and REV-315 by reading.

**How it showed.** After a hasty second change of the size, `tally status` said that the members did not remember their votes. `tally recover enact` refused a plan whose signer had left, and spoke only of an old roster and of replaced keys. Two messages sought "Signing again" in the guide, and it is in the reference.

**Cause.** A node stated only that it abstained, and not why. The refusal left out the leavers' approvals without saying so.

**Fix.** A node states `partitions_behind_the_gate`, and `tally status` and `/ready` name that cause. The refusal names the signers that have left. Both messages name the reference.

**Limits.** The third case of KN-26, a void guest that is told to check its network, is not part of this fix. The three checks of a recovery's signatures stay apart, since each asks about another step.

**Test.** `GroupHealthTest.aHastyChangeOfTheSizeIsNotBlamedOnLostDisks` and `RecoveryAcrossALeaveTest.norIsItEnacted`.
