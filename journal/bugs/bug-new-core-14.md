# NEW-CORE-14: a subscriber delivered a lost batch that lay below the base

**How it showed.** In a test, written after comparing the library's rule for lost batches with the replica's. A recovery's base was two batches high, and from a view that a later one had abandoned. A liar served the later view's lost rival of the first.
The subscriber delivered it, though five members had told it what was kept. It takes no leaked key, only a lock that a liar has kept.

**Cause.** A replica refuses a certificate from before the recovery that outranks the base. `KeptHead` compared only recoveries and heights.

**Fix.** `KeptHead.givesUp` also refuses a certificate that outranks the base. No node that knows the recovery serves one.

**Test.** `ReadingAfterALossTest#aLostBatchOfALaterViewIsRefusedThoughItLiesBelowTheBase`, which failed before the fix.

**Cost.** None.

**Second reading.** By reading only: the rule applies only to certificates from before a recovery that is known, and their server is taken for stale and not for a liar. Nothing was found.
By reading, the library's rule was compared with the replica's, along the whole line of bases. No certificate was found that a node which knows the recovery serves and the library refuses.
