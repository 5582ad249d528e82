# CI-205: a test waited for a resume point that the node had already stored

**Found by** the full checks.

**How it showed.** In one full check, `ColdHistoryTest#aLostDiskIsTakenUpFromColdHistoryAndALostStoreIsRefilledPastALiar` waited 180 s in vain, before any fault.

**Cause.** The test was wrong. It took only a resume point that was written over 3 s after the last message for the final one. In that run all seven stores had the point after all 41 messages, and the node in question had written it 1.1 s after its last segment.

**Fix.** The test reads the point, and waits until it follows all 41 messages.
