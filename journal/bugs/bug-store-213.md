# STORE-213: a shortened retention spared idle partitions

**Found by** a model that tested the disks and cold history and had not written them.

**How it showed.** Two idle topics were cut to 10 minutes when their messages were 14 minutes old. Neither was trimmed 277 s later.

**Cause.** The old retention had asked for no checkpoint meanwhile. In the log, such a gap looks just like a leap of the clocks, and so counts for nothing.

**Fix.** Only a voter's monotonic clock can tell the two apart. From level 3 a checkpoint states the time that its voters have watched, and that counts however long the gap is. Voters replace a restarted leader that would leave it out. To judge the gap by the old retention, as was suggested, would have brought [KB-9](bug-kb-9.md) back.

**Cost and limits.** Time that no quorum has watched does not count, just as an outage does not. So if more than f nodes have restarted since the partition's last checkpoint, its records stay for up to the new retention from then. The others' word cannot stand in: a restarted node cannot tell them from liars whose clocks have leapt with its own, and keeping a message too long is the lesser harm.

**Test.** `ShortenedWhileIdleTest`.
