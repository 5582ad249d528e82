# NEW-CLIENT-23: a replaced process's resend of a lost number is never answered

It is open. It is a sibling of [NEW-CLIENT-8](bug-new-client-8.md).

**How it showed.** In a test with scripted members, written in a second reading of that fix. A recovery lost a named ID's two messages, and a later process took the ID over and logged one.
The first process sent its second message again by number, and had no answer in two minutes. By reading, real nodes answer as the scripted ones do.

**Cause.** The members refuse nothing. They show the later process's slice, whose session rules the resend out. It lies below the number that the first process believes to be logged, so that process ignores it.

**What was weighed.** Such a proof could be taken for the sign of a loss, if it is certified in a later recovery. But a liar could show a kept slice under a later certificate, and so fail messages after a recovery that lost nothing.
The publisher would have to ask a quorum, as `nextSequence` does. That was not built. A call of `nextSequence` ends the wait with `OUTCOME_UNKNOWN` ([NEW-CLIENT-20](bug-new-client-20.md)).

**Tests.** `LostProofsTest#aResendOfALostNumberIsAnsweredThoughALaterProcessHasTakenOver`, marked as expected to fail, and `askingForTheNextNumberEndsSuchAResend`.
