# NEW-CLIENT-33: a checkpoint was said to be due for a lost message

**How it showed.** A tester of the operator's commands found it on real processes. `tally anchor` of a receipt that a recovery had lost said that no checkpoint covers it yet, and that one is due within a minute. None ever would.
In a test, `proveExtension` also said of a lost position that it had merely expired.

**Cause.** It failed with `DIVERGED` only if members had shown the new log's hash at that height, which takes a checkpoint that reaches it.

**Fix.** A position states its recovery since [NEW-SIM-8](bug-new-sim-8.md), so it is judged by what f + 1 members say was kept.

**Test.** `TrimmedPositionAfterALossTest#aProofThatTheLogExtendsALostPositionIsNotSaidToBeDueOrExpired`. Both cases failed before the fix.

**Cost.** None.
