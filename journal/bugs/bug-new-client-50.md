# NEW-CLIENT-50: a resend that was denied was logged after a loss, though its publisher had known the number to be taken

**How it showed.** A developer found it with random runs against scripted members, as one form of [NEW-CLIENT-42](bug-new-client-42.md). An app sent other bytes under a used number, and got `SEQUENCE_CONFLICT`.
A recovery then lost the message that had the number, and a member that had kept the denied slice had it logged.

**Cause.** A resend only fetches the proof of what the log holds, but it was signed like any slice. So it was valid for a log that ended at its number.

**Fix.** If a proof or a quorum has shown the number to be taken, the slice names 2^62 − 1 as the session before it. Sessions never fall, so no log can take it, on any branch. Members answer it as before, and no format or rule has changed.
If a quorum then shows that a recovery has lost the number, the resend is cut again as an ordinary slice, unless a later process has the ID.

**Tests.** `DenialBeforeALossTest#andIfItLosesThat` and `#soDoesOneFromTheProcessThatHadUsedTheNumber` fail without the fix. `#resendsOfLostNumbersAreStillLoggedInOrder` guards what it could have broken.
The scripted members now apply the rule for the previous session, as real ones do.

**Cost.** None without a loss. After one, a running publisher's resend of a lost number first waits for a quorum to show the loss, which takes a few seconds. New messages that it has out behind that number then fail with `OUTCOME_UNKNOWN`,
as they do without a resend. A resend that skips a lost number fails with `SEQUENCE_GAP`.
