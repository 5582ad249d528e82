# NEW-CLIENT-20: after a loss, `nextSequence` told a running publisher a number that the log had lost

**How it showed.** In a test, written in a second reading of [NEW-CLIENT-8](bug-new-client-8.md). A publisher had two messages acknowledged, and a recovery lost the second. With all members honest, `nextSequence` still answered 2,
so an app that asked what was kept took the lost message for logged. `Register.countWrites` and the gateway ask in the same way.

**Cause.** The answer was the highest number that had ever been proven to this publisher, whatever the quorum had just shown.

**Fix.** If f + 1 members name a later recovery than that proof's, and the quorum shows less, the publisher starts again as it does when a quorum refuses its slice for the gap.
Slices that are out fail with `OUTCOME_UNKNOWN`, the session rises, and the answer is the one that a new process would get.

**Tests.** `LostProofsTest#aRunningPublisherThatAsksIsToldTheNumberThatTheKeptLogExpects`, with and without two liars, failed before the fix. `askingAfterARecoveryThatKeptEverythingFailsNoMessage` is its control.

**Cost.** None without a recovery.

**Second reading.** Tests broke it in two ways, and both are fixed. Liars could still have a lost number believed: [NEW-CLIENT-24](bug-new-client-24.md). A process that started again could fence its successor: [NEW-CLIENT-25](bug-new-client-25.md).
By reading, an acknowledgement that overtakes the question is not taken for a loss, because its certificate is of the same recovery.
