# NEW-CLIENT-36: messages that were in the log failed with `SEQUENCE_CONFLICT`

**How it showed.** A tester of the clients found it on real processes, with no fault. The log held `a`, `b` and `c` in three slices. `sendTogether` of `x, b, c` from number 0 failed all three. An app that then sent `b` and `c` anew would double them.

**Cause.** The rest of a run was failed with the first slice's conflict, and was never compared with the log.

**Fix.** The rest goes back to the queue, marked so that it is never published. A quorum is asked how far the log goes, and what it has reached is compared like any resend.
Only what lies beyond that fails with the conflict. Without a quorum it fails with `OUTCOME_UNKNOWN`.

**Tests.** `RestartTest#whatTheLogHoldsOfARunBehindAConflictGetsItsReceipt` and `andIsNotDeniedIfTooFewSayHowFarTheLogGoes`, which failed before the fix.

**Cost.** After a conflict, two round trips for each further slice that the run covers, one of them to all members.
