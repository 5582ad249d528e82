# OPS-204: `tally status` exited 0 for a member whose share was 0

**Who found it.** A model that tested the operator's tools and had not written them.

**How it showed.** A quorum set a member's `retained-bytes` to `0B`. Its messages were refused, and `tally status` said that all was well.

**Cause.** The gauges of the shares said 0 until the replica had first been asked, so `GroupHealth` took a limit of 0 for a node that had just started. The alerts divided by the limit, and 0 by 0 fired nothing.

**Fix.** A gauge of the shares is NaN until it is known, and a status report leaves such a gauge out. The alerts multiply.

**Tests.** `StatusOfAFullShareTest#aShareOfNothingIsFull`, `GroupHealthTest#aShareOfNothingIsFullAndAnUnknownOneIsNot`, and a case in `alerts.test.yml`.
