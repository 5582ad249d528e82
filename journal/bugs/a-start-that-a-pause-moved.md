# Resuming a paused partition moved the start that a reader saves

**How it showed.** It was found by reading. `SavedPositions.resume` saves where each new partition began, once all of them are fixed. If the application paused and resumed one meanwhile, that "start" lay behind all that had been fetched,
also behind messages that still waited for a poll. After a crash those would have been skipped. `Subscriber.position` could name the same place.

**Cause.** A partition is reopened with a new cursor at the place that was reached, and the start was asked of the present cursor. A wait for a topic's key reopens a partition too.

**Fix.** An assignment keeps the cursor of the application's own seek.

**Test.** `SubscribingTest#resumingAPartitionDoesNotMoveItsStart`, which failed without the fix. It shows the wrong start, and not the skip after a crash.

**Cost.** One more cursor stays in memory for a partition that has been reopened.
