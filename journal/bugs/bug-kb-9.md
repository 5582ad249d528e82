# KB-9: leaps of the clocks trimmed messages early

**Found by.** A model that read the core. Another showed it on seven members.

**How it showed.** All clocks leapt an hour, and a retention of 30 days was cut to 20 minutes. 100 messages went at an age of under 4 minutes. Repeated leaps of 10 minutes also cut a retention of an hour short.

**Cause.** Ages were computed from the batches' dates alone, and in those a small leap looks like time passing. A step counted if the stride covered it, and was then forgotten.

**What failed first.** Each mark remembered how much of its age rested on the stride. That mended a single leap before a cut, but 30 leaps of 40 s still cut an hour to 45 minutes. No rule on dates can tell those from time. That code is gone.

**Fix.** From level 3 a checkpoint states its watched time, and marks age by that alone. Each voter's `Stopwatch` holds the sum against its monotonic clock.
Take the honest voters of a mark. Each allows the stated time to grow by at most 65/64 of the true time and a minute from its vote, or 17/16 under 16 minutes. A restart only lowers what it allows. A certificate raises it only to what one of them has allowed, since every quorum holds one of them. So the bound holds through any leaps, restarts and lies, and the spare time covers it.
Under 8 minutes the spare time lacks the minute unless the trim is wary. So a clock now also loses its steadiness by many gains of under 50 ms. A partition's first watched checkpoint takes back the stride that level 2 may have counted.

**What else was weighed.** A voter that vetoes trims by its own record of leaps would block them for a whole retention after it lost its disk. One shared monotonic clock for the group can be made to leap by liars after an outage. To start all ages anew at the vote for level 3 would double what the disks must hold.
So many small leaps that level 2 has already counted stay counted. Nothing has recorded them.

**Cost.** 8 bytes in each checkpoint, and the limit of `CoreWallTest` rose from 14,500 lines to 14,600. A restart leaves up to one gap between checkpoints uncounted. A leader can now state too little, so `WatchedTime` gives that a budget, within which liars can keep records about an eighth longer. If a restarted node's vote is needed while liars withhold theirs, a checkpoint can take several leaders.

**Test.** `WatchedTimeTest`, with restarts and a lying leader. `LogSummaryTest` shows that a log of level 2 keeps its verdicts.
