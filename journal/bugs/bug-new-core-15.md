# NEW-CORE-15: a liar stopped a subscriber with a batch of a recovery that had been undone

**How it showed.** In a test, written after reading `Cursor`. Recovery 2 brought back a batch that recovery 1 had given up, and lost what was written in between. A liar served one of those lost batches to a subscriber of the kept log,
which stopped with `DIVERGED`, though it had read nothing that was lost.

**Cause.** A certified batch of a later recovery that contradicts what was read is taken for proof of a loss. That was asked before whether the batch is itself known to be lost.

**Fix.** The two checks have changed places.

**Test.** `ReadingAfterALossTest#aBatchOfARecoveryThatWasUndoneDoesNotStopASubscriber`, which failed before the fix.

**Cost.** None.

**Second reading.** By reading only: a batch of the kept log passes the first check, so a true loss is still reported. Nothing was found.
By reading, the first check can only refuse a range, so it does no harm that it precedes the signatures. Nothing was found.
