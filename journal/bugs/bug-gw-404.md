# GW-404: a consumer of receipts that was a moment ahead was told to start over

**Found by** a model that tested the gateway and had not written it, by reading. It was shown in the simulator, and not on real processes.

**Cause.** A consumer can be a moment ahead of most members. A topic's fetch then looks again after a second, but that of its receipts said `OFFSET_OUT_OF_RANGE` at once. The consumer would start over, and with `latest` skip receipts.

**Fix.** It looks again too. A true `OFFSET_OUT_OF_RANGE` beyond the end comes a second later.

**Test.** `ReaderOfReceiptsTest#oneThatIsAMomentAheadOfTheMembersIsServed` fails without the fix.
