# STORE-213: a shortened retention spared idle partitions

**Found by** a model that tested the disks and cold history and had not written them.

**How it showed.** Two idle topics were cut to 10 minutes when their messages were 14 minutes old. Neither was trimmed 277 s later.

**Cause.** The old retention had asked for no checkpoint meanwhile. In the log, such a gap looks just like a leap of the clocks, and so counts for nothing.

**Fix.** Only a voter's monotonic clock can tell the two apart. From level 3, a voter that has seen no leap for a whole retention accepts a trim that counts the gap. Some honest voter is in the quorums of both the mark and the trim. Either it has watched the mark age, or the mark is from before its steady time. To judge the gap by the old retention, as was suggested, would have brought [KB-9](bug-kb-9.md) back.

**Cost and limits.** If any node has restarted within the new retention, or says so, the records still stay for up to one retention more. Nothing then shows that the time has passed.

**Test.** `ShortenedWhileIdleTest`.
