# NEW-CLIENT-23: a replaced process's resend of a lost number was never answered

It is a sibling of [NEW-CLIENT-8](bug-new-client-8.md).

**How it showed.** In a test with scripted members, written in a second reading of that fix. A recovery lost a named ID's two messages, and a later process took the ID over and logged one.
The first process sent its second message again by number, and had no answer in two minutes. By reading, real nodes answer as the scripted ones do.

**Cause.** The members refuse nothing. They show the later process's slice, whose session rules the resend out. It lies below the number that the first process believes to be logged, so that process ignored it.

**Fix.** If a member shows such a slice or trim point, and names a later recovery than the proof of that number, the publisher asks a quorum, as `nextSequence` does. If they show the loss, the resend fails with `OUTCOME_UNKNOWN`.
The proof itself is only a hint, since a liar could show an early slice of a log that is whole.

**Sibling.** The later process may have taken over before the loss. Its slice is then from before the recovery, so the hint goes by the member's word and not by the certificate.

**Tests.** `LostProofsTest#aResendOfALostNumberIsAnsweredThoughALaterProcessHasTakenOver` and `alsoIfItTookOverBeforeTheLossAndTwoLiarsSayNothing` failed before the fix. `aLiarThatShowsAKeptSliceOfALaterProcessFailsNoResend` is their control.

**Cost.** While a resend is out, a liar can have its publisher ask all members once in 2 s for that partition.
