# LIB-508: a new reader of a busy topic with a short retention exited 1

**Found by** a model that tested the fix of [LIB-204](bug-lib-204.md) on real processes and had not written it.

**How it showed.** With a retention of 30 s, `tally subscribe --from-beginning` reported missed messages in 3 of 25 runs.

**Cause.** That fix excused a gap only up to the start that a quorum had named, and a trim came before the first fetch.

**Fix.** Gaps before a partition's first message are excused up to the end that it had when the reader began.

**Tests.** `StartingGapsTest` has the rule. No test stages the race.

**Cost.** None.
