# KN-24: a mirror served expired messages from cold history

**Found by** a model that read the code. The guide had it as a caveat.

**How it showed.** A message that the members had dropped could be read at a mirror until the node's next audit deleted its segment, which takes up to an hour.

**Cause.** `BucketReader` knew neither the retention nor the trim point.

**Fix.** It serves no block that holds a batch older than the topic's retention, which the mirror has from the governance log. Under a limit by size it also finds the last uploaded checkpoint, and serves nothing below its trim point.

| Option | Why it lost |
|---|---|
| Ask the members for the trim point. | They show a checkpoint only to a topic's readers and publishers, and a mirror needs no rights. |
| The uploaded checkpoint alone | It comes up to `uploadSeconds` late, and every topic would pay for the search. |
| The stored trim point | It is written only at the audit. |

**Test.** `MirrorTest#aMirrorOfColdHistoryServesNothingThatHasExpiredBySizeOrByAge`.

**Cost.** A partition with a limit by size costs a listing and a few reads every two seconds while it is being served. It was not timed.

**What remains.** What a limit by size drops can be read until its checkpoint is uploaded. If a retention is lengthened, what was dropped under the old one and is within the new one can be read until the audit.
