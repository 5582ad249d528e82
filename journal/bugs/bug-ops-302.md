# OPS-302: after a recovery with a loss, `tally lag` said 0 for a group that had stopped

**Who found it.** A model that tested this part and had not written it.

**How it showed.** A group had saved offset 10, and a recovery kept 5 messages. After two new ones the lag was 0, and after twelve it was 7.

**Cause.** It went by offsets alone.

**Fix.** A position beyond the end, or beyond what the recoveries have kept of its own, is shown as `diverged`. That and a `?` exit 1.

**Tests.** `OffsetsAcrossGroupsTest#aGroupThatHadReadLostRecordsGoesOnWhereTheLossBegins`.

**Cost.** A few more questions to each group of nodes.
