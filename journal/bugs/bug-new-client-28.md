# NEW-CLIENT-28: two liars and a member that had missed a recovery could acknowledge a lost message

**How it showed.** In a test, written by a developer for the case that the second reading of [NEW-CLIENT-7](bug-new-client-7.md) had left untried. A restarted publisher sent a lost message again, and reached only two liars and an honest member that had yet to enact the recovery.
All three showed the lost proof, and the publisher returned its receipt. The message was not in the log (P1).

**Cause.** `ProofScreen` took a proof from any f + 1 members, since one of them is honest. But that one may not know of the recovery.

**Fix.** A quorum, asked after the proof came, must first settle which recovery is the last. Only members that name it count towards the f + 1.

**Test.** `LostProofsTest#twoLiarsAndAMemberThatHasYetToEnactTheRecoveryAcknowledgeNothing`.

**Cost.** A restarted named ID, or a resend by number, now waits until its client reaches five members, where three were enough. Three honest members look just like the three above, so that cannot be avoided.
The test that showed it going on with three now shows that it goes on once it reaches five. A client that is told to use only one member still takes that member's word.
