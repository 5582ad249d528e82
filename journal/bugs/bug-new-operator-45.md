# NEW-OPERATOR-45: the guide's fallback for a forgotten recovery lost messages that could be kept

**How it showed.** A tester followed each remedy for the refusal of [NEW-CLIENT-80](bug-new-client-80.md) on real processes, with no liar. The fallback lost three acknowledged messages, brought back one that the first recovery had given up, and `sign` showed no loss.

**Cause.** The guide said to do without the member that held the later branch. It did not say that the member on the lost branch can report from an empty folder.

**Fix.** [The guide](../../docs/reference/recovery.md#if-sign-refuses) offers that first, and says what each choice costs.

**Test.** None, since only words changed. The tester ran the new remedy once, and it kept the three messages.

**Cost.** None.
