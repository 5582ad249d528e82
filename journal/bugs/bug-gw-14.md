# GW-14: the end offset could lie before a record that was just acknowledged

**How it showed.** About once in 300 rounds of "produce, then ask for the end", the end was the acknowledged offset itself.

**Cause.** The first five members to answer might not have the certificate yet. That is [KN-1](bug-kn-1.md). The gateway also passed on an end that the library had marked as possibly stale.

**Fix.** With KN-1 mended, an end without the mark covers every acknowledgement, of any gateway or publisher. One with the mark is now answered with an error that clients retry.

**Siblings.** `OFFSET_OUT_OF_RANGE` beyond the end already needed an unmarked span, and so is right now too.

**Test.** `FreshOffsetsTest`, on real processes. It runs 600 rounds of the race, where the first case ran 3,000, and asks for the end without a quorum.

**Cost.** Without a quorum a consumer cannot start at the end. It can still start at the beginning or at an offset.

**Second reading.** By reading only. At the rate that was seen, 600 rounds would miss the race about one time in seven, so it is the tests of KN-1 that hold that rule. The gateway's own part, the refusal of a marked end, is tested without a race.
