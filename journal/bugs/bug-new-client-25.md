# NEW-CLIENT-25: a replaced process that had learnt of a loss fenced its successor

**How it showed.** In a test, written in a second reading of [NEW-CLIENT-20](bug-new-client-20.md). A recovery lost a named ID's messages, and a later process took the ID over and was acknowledged.
The first process then called `nextSequence`, and its next message was logged. It should have been `FENCED`.

**Cause.** After giving its slices up, a publisher went on as a new process does, and a new process raises its session above any that the log shows.

**Fix.** A process that has once had a partition's numbers never raises its session above another's there. A later session fences it, as it would have before the loss.

**Test.** `LostProofsTest#aProcessThatWasReplacedAfterTheLossStaysFencedOnceItHasLearntOfThat`, with and without trimming, failed before the fix.

**Cost.** None.
