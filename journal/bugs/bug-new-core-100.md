# NEW-CORE-100: a thief's distant expiry barred another app's default publishers for good

**How it showed.** By [reading](../checks/the-twelfth-reading-of-the-core.md#a-distant-expiry-in-a-bar). A recovery loses two decisions about one member. One had ended an ID of an honest app, and the other a thief's ID with a distant expiry. The honest app could then begin no row in that partition.

**Cause.** The credentials in a set of `EndedIds` shared one latest expiry.

**Fix.** Each listed credential has its own, rounded up to a minute, and an ID is barred only if it is within both. A set in which all agree is written as at level 1, so old checkpoints keep their bytes and hashes.
Only level-2 batches are ever begun, so the rule needs no switch by level. The TypeScript verifier reads the new form.

**What remains.** Over 16 credentials share a filter and one expiry, and all share the highest instance. That is part of [NEW-CORE-17](bug-new-core-17.md).

**Tests.** `EndedRowsTest`. Its bound on the size of one set rose by 64 bytes.

**Cost.** A member that has had rows ended takes up to 925 bytes in each checkpoint, where it took up to 605. Milliseconds in place of minutes would have made that 1,245.
