# NEW-CLIENT-31: `poll` dropped errors beyond the 32,768th

**How it showed.** A developer saw it in the second reading of [NEW-OPERATOR-6](bug-new-operator-6.md), and a test of the buffer confirmed it. If more partitions than that stopped in one turn of the client, the application never heard of the rest.

**Cause.** `PollBuffer` still had a limit, and relied on the engine being paused before it was reached. The pause waits behind other calls to the client.

**Fix.** The limit is gone. There is at most one error for each call that the application has made and each partition that it has sought.

**Test.** `PollErrorTest#everyPartitionThatHasStoppedIsReported` now goes on adding errors after the buffer is full. It failed before the fix.

**Cost.** An application that keeps making calls that fail, and never polls, keeps their errors in memory.
