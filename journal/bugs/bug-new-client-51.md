# NEW-CLIENT-51: after a loss and a count, `replace` still overwrote a write that its caller had never seen

**How it showed.** A tester of the clients found it on real processes. A recovery lost version 2 of a register, and an older process wrote a new version 2. The first called `countWrites` or `latest`, then replaced its own version 2, and succeeded.

**Cause.** [NEW-CLIENT-45](bug-new-client-45.md) skips its check for the register's own last write, since the publisher names its own session as the one before. Since [NEW-CLIENT-46](bug-new-client-46.md), a count that shows a loss makes it name the other's.

**Fix.** After a count, and while one is under way, `replace` checks that version too.

**Test.** `GatewayAfterALossTest#aRegistersLostVersionReplacesNothingThoughTheCountIsRight`, which is the tester's story. With the fix taken out it fails, because the `replace` succeeds.

**Cost.** The first `replace` after a count takes a read from a quorum more. A gateway pays that for the first write of its claim after each look at it, and for the first commit after a group has fetched its offsets.
