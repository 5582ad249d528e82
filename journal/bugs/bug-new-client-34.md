# NEW-CLIENT-34: two writers both replaced one version of a register

**How it showed.** A tester of the clients found it on real processes, with no fault. Two processes read a counter, and both called `replace` with the next value. Both succeeded, so one update was lost.

**Cause.** `replace` is a resend by number, and the same bytes get the original receipt.

**Fix.** Each `replace` carries a random header, as `takeOver` does, so another writer's message is always a conflict. The library's own retries repeat that header.

**Test.** `RegisterValuesTest#ofTwoWritersThatReplaceOneVersionWithTheSameValueOnlyTheFirstSucceeds`, which failed before the fix.

**Cost.** About 50 bytes for each such write. A caller that repeats a `replace` after `OUTCOME_UNKNOWN` gets a conflict if its first try was logged, and must read the register to find out.
