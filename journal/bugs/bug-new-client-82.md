# NEW-CLIENT-82: a publisher that reached only one member hung on a slice that it had signed twice

**How it showed.** A tester of the fix of [NEW-CLIENT-42](bug-new-client-42.md), which had caused it, found it on real processes. After a recovery that lost nothing, a publisher that reached only its home waited for messages that were logged, until a quorum was in reach again (P8). Nothing was lost or doubled.

**Cause.** The publisher signs a waiting slice again after a recovery, and remembered only the last signature. The recovery had kept a lock on the first copy, which was then certified. Its proof passed for one from an earlier process, and such a proof needs a quorum's word.

**Fix.** A slice keeps every signature that this process has made for it. None of them existed before the slice was sent, so a proof of any is its own acknowledgement, as it was before that fix.

**Cost.** One small list for each slice in flight.

**Test.** `SignedTwiceTest`, which fails without the fix.
