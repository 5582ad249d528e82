# KN-2: with clocks seconds apart, deleted topics were never trimmed and key changes never completed

This is also REC-4.

**How it showed.** With two members down and one clock 4 s off, deleting a topic made no room on full disks. Once any topic had been deleted, no change of keys completed. P8 allows clocks 30 s apart.

**Cause.** A voter held a checkpoint's time to within the retention's slack of its own clock, either way. That slack is 2 s for a deleted topic, and under 30 s for any retention under 16 minutes.

**Fix.** A voter now allows 30 s either way, unless the error would cut a retention short: a mark that is dated early, or a trim that comes early. A deleted topic has nothing to cut short.
In a busy partition each checkpoint both marks and trims, and no time suits both the fastest clock and the slowest. So one whose records have waited 20 s too long for it is *late*: it marks later and trims earlier by
the whole tolerance. That follows from the chain alone, so no format changes. We did not widen the slack itself, which would give a lying leader two minutes in which to make no checkpoint.

**Tests.** `ClocksSecondsApartTest`, with a new case for a busy topic, and `RekeyOfADeletedTopicTest`. From 100,000 on, every third seed of the simulator leaves clocks up to 28 s apart when its storm ends, where all left them within 2 s.

**Cost.** The rule for trimming has changed, so all nodes must run the same version. With a retention under 16 minutes, a late checkpoint keeps data for up to a minute longer, and a lying leader can date a trim 30 s early and so delay it.
While clocks are further apart than the slack, such a partition still changes leader for each checkpoint that is refused, and the leader whose checkpoint is stuck may be accused.
So in the seeds with such clocks, the simulator does not check accusations, and gives expired data 90 s more to go. The lower seeds are checked as before.
