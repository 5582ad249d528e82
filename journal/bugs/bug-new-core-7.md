# NEW-CORE-7: retired keys made a plan cut short the log that an honest member held

**How it showed.** In a test, written after reading the fix of [NEW-CORE-5](bug-new-core-5.md). With leaked keys a liar certified a partition's true first batch again, in the view of a later checkpoint, which it gave as the anchor.
All that was left at a recovery was one honest backup of five batches from an earlier view. The plan kept one batch, and so gave up an acknowledged message that the honest member had supplied.

**Cause.** The planner ranks certificates by view and then height. An anchor proves that a batch is in the log, but of the view only that it is not above the anchor's.

**Fix.** A reported head counts, and a supplied certificate can be a base, only if it stands alone. Anchored ranges still lead on to such a certificate. Honest members lose nothing by this: no checkpoint lies above a head,
and the range that holds an anchor's checkpoint is supplied too.

**Sibling.** By reading, `enact` passes over a range whose certificate outranks the base. So a liar that alone supplied the way to a base, with such a range on it, would have left every node without that base.
A certificate is now no base if one that was supplied on the way to it outranks it.

**Test.** `ForgedViewInAReportTest`. Its first two cases failed before the fix. The third is the sibling's.

**Cost.** The votes of each head and each supplied range are looked at once more. No format changed.

**Second reading.** By reading only, no head or range of an honest member that counted before was found to be dropped now.
