# NEW-CLIENT-45: after a loss, `replace` overwrote a write that its caller had never seen

**How it showed.** A tester of the library found it on real processes. A recovery lost version 2 of a register, and another process wrote a new version 2. The first then replaced its own version 2, and succeeded.

**Cause.** A version was known by its number alone. A publisher that has just read or written that version names its session, and so is safe. A new one names none.

**Fix.** Unless the version is the one that this register has just read or written, `replace` first reads the latest. It fails with `SEQUENCE_CONFLICT` if that has the same number and is another write.

**Test.** `RegisterValuesTest#aVersionThatOnlyHasTheSameNumberReplacesNothing`, which failed before the fix.

**Cost.** Such a `replace` takes a read from a quorum more.
