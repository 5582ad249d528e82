# KC-21: a restarted app waits while its older process never pauses (open)

**Found by** a model that read the documents for known bugs.

**How it shows.** The successor has no acknowledgement for as long as the older process publishes to that partition without a pause.

**Cause.** A slice must name the next number, and the older process has used it by the time that the successor's arrives.

**State.** It is open, and no fix has been tried. A node that has seen a later session lose that race could refuse the earlier session's slices for a few seconds.

**Test.** `RestartTest#anEarlierProcessThatNeverPausesDoesNotKeepItsSuccessorWaiting` is marked.
