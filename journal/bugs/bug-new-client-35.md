# NEW-CLIENT-35: later messages passed a resent run that the log held only in part

**How it showed.** A tester of the clients found it on real processes, with no fault. The log held `a`. A restarted app sent `a, b` from number 0 and `c, d` from number 2, and the last two failed with `SEQUENCE_GAP`.
A test then showed worse: a message without a number took the place of `b` (P2).

**Cause.** A resend is not in the pipeline, so later messages were cut at once, before `b` had come back to the queue.

**Fix.** A resend ends where the log is known to end ([NEW-CLIENT-43](bug-new-client-43.md)). The rest of its run stays at the front of the queue until the resend is settled.

**Tests.** `RestartTest#laterMessagesWaitBehindARunThatReachesBeyondTheLog` and `soDoesOneThatTakesTheNextNumber`, which failed before the fix.

**Cost.** Those messages wait for the resend's answer.
