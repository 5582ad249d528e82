# NEW-OPERATOR-6: `poll` told of only 64 partitions that had stopped

**How it showed.** It was found in a second reading of [LIB-19](bug-lib-19.md). If more than 64 partitions stopped between two polls, as after a recovery with a loss, the errors of the rest were dropped.
An application that dealt with each error then waited for ever on the partitions of which it had not heard.

**Cause.** `PollBuffer` bounded its errors by dropping them.

**Fix.** Errors count towards a full buffer, as messages do, and the engine keeps the rest until there is room.

**Test.** `PollErrorTest#everyPartitionThatHasStoppedIsReported`. Without the fix, the 65th poll throws nothing.

**Cost.** None.

**Second reading.** By reading only: an error's cost is given back when it is thrown, and neither a seek nor a pause removes one. The engine is paused at once unless other calls wait for its thread. If they do, and over 32,768 partitions' errors are handed over in that one turn,
the rest would still be dropped. That is [NEW-CLIENT-31](bug-new-client-31.md).

**Third reading.** By reading only: each error's cost is added and taken off once, and pausing or discarding a partition leaves errors alone. Nothing was found.
