# KN-24: a mirror served expired messages from cold history

**Found by** a model that read the code. The guide had it as a caveat.

**How it showed.** A message that the members had dropped could be read at a mirror until the node's next audit deleted its segment, which takes up to an hour.

**Cause.** `BucketReader` knew neither the retention nor the trim point.

**Fix.** It serves no block that holds a batch older than the topic's retention, which the mirror has from the governance log. Under a limit by size, only the least age is sure, so it serves nothing older than that.

| Option | Why it lost |
|---|---|
| Ask the members for the trim point. | They show a checkpoint only to a topic's readers and publishers, and a mirror needs no rights. |
| The last uploaded checkpoint's trim point | It was built, and failed its test. A checkpoint with no messages after it waits 288 times `uploadSeconds` for its upload. |
| The stored trim point | It is written only at the audit. |

**Test.** `MirrorTest#aMirrorOfColdHistoryServesNothingThatHasExpiredBySizeOrByAge`.

**Cost.** The members serve the backlogs of a topic with a limit by size, but for its least age. That limit is off by default.

**What remains.** If a retention is lengthened, what was dropped under the old one and is within the new one can be read until the audit.
