# NEW-CORE-6: after a loss in the governance log, a change of the roster spoils other groups' messages

This bug is open.

**How it showed.** In a test, written after reading the fixes of [CON-5](bug-con-5.md) and [REC-5](bug-rec-5.md). A recovery of group 0 lost governance heights that another group's batches name. A key was then changed,
at a height below those. A message that the other group had acknowledged, and still holds, no longer verified under the new roster.

**Cause.** A batch's epoch must be that of its governance height. The governance log grows back to the heights that group 0's own bases name, but the plan knows nothing of those that other groups' batches name.

**What it takes.** Group 0 loses decisions beyond f, and no supplied copy from another group has them: the authorities sign `--without-other-groups`, or the honest copies lag. And the roster changes before the log is as long as it was.

**Fixes that were weighed.** None was coded. The plan cannot state a height that nobody has shown it, which is this very case. To let a batch's epoch lie below that of its height would let such a batch pass for a rekey checkpoint,
and change whose a record is, in every verifier. A whole fix has the other groups prove their heights to the running group 0, and makes a change of the roster wait for all of them. That is a new protocol, and lets one group hold up the others.

**Test.** `LostRevocationTest#aKeptMessageStillVerifiesIfTheRosterChangesBeforeTheLogHasGrownBack`, marked as expected to fail.
