# KC-26: a restarted app whose clock was behind got an unknown outcome

**Found by** a model that read the documents for known bugs.

**How it showed.** All messages of the earlier process were trimmed. The first slice of the next failed with `OUTCOME_UNKNOWN`.

**Cause.** Its session was below the logged one, so the proof looked as if the slice had been logged, overtaken and trimmed.

**Fix.** Sessions are dated by the members' clocks, as in [LIB-206](bug-lib-206.md), which also has the cost.

**What failed.** That alone broke seed 2 of `GroupsTest`'s storms, where the members' clocks differ: two quorums can date two starts in the wrong order. So a publisher that hears dates over a second apart asks a quorum for its last slice before its first in each partition.

**Test.** `RestartTest#aProcessWhoseClockIsBehindGoesOnFromMessagesThatAreTrimmed`, and the one after it.
