# NEW-CLIENT-101: a forged trim point marked a subscriber's messages for ever

**How it showed.** A client had missed a change of keys and heard only the thieves. They showed it a trim point in the views of a recovery that had never been.
After the outage that partition stopped with `BAD_DATA`, as it should. But the subscriber marked every later message of its other partitions as possibly stale.

**Cause.** The certificate raised `KnownRecovery.number`, which never fell, and no member could ever show what that recovery had kept.

**Fix.** What only a certificate has shown counts until the roster grows. Nothing is lost by that: the subscriber asks the members right after such a jump, marks its messages until a quorum has answered, and a quorum names a true recovery.
A quorum's answer that was judged against the forged number does not confirm a lower one.

**Test.** `ClientOneChangeBehindTest#aForgedTrimPointLeavesNoMarkOnOtherPartitionsOnceTheClientKnowsOfTheLastChange`, which fails without the fix.
