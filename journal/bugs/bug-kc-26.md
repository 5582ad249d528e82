# KC-26: a restarted app whose clock was behind got an unknown outcome

**Found by** a model that read the documents for known bugs.

**How it showed.** All messages of the earlier process were trimmed. The first slice of the next failed with `OUTCOME_UNKNOWN`.

**Cause.** Its session was below the logged one, so the proof looked as if the slice had been logged, overtaken and trimmed.

**Fix.** Sessions are dated by the members' clocks, as in [LIB-206](bug-lib-206.md), which also has the cost.

**Test.** `RestartTest#aProcessWhoseClockIsBehindGoesOnFromMessagesThatAreTrimmed`.
