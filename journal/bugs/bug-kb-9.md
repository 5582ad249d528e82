# KB-9: a leap of the clocks trimmed messages early once the retention was shortened

**Found by.** A model that read the core. Another showed it on seven members.

**How it showed.** All clocks leapt an hour, and a retention of 30 days was cut to 20 minutes. 100 messages went at an age of under 4 minutes. Repeated leaps of 10 minutes also cut a retention of an hour short.

**Cause.** A step counted as age if the stride covered it, and was then forgotten. A shorter retention has a shorter stride. And each gap that looked like a late checkpoint counted for a whole stride.

**Fix.** From level 3, each mark stores how much of its age rests on the stride, and is put off by what the present stride does not cover. Where usual gaps are under 10 minutes, a late gap's longest step counts for nothing. Starting all ages anew at a cut was rejected, since a cut is made to free room. So was putting every mark off by the old stride, which holds 11 hours of a busy partition back for no reason.

**Cost.** A new format level, and up to 16 bytes more for a stored mark. After a cut, a quiet partition keeps up to the old stride's worth of records for one more new retention.
A new exchange begins at level 3, so that it has the fix by default. Programs need no change for that, but they need the new library.
The limit of `CoreWallTest` rose from 14,130 lines to 14,300: logs of level 2 are still replayed, so the core now holds both levels' rules of ageing.

**What remains.** Leaps that counted before the vote for level 3 are not remembered. Many leaps that each fit a usual gap, or that are up to 10 minutes longer under a retention of over 9.6 hours, still add up like fast clocks. To tell those would take each voter's monotonic clock, which was not tried.

**Test.** `LogSummaryTest`, whose cases of leaps also show that a log of level 2 keeps its verdicts.
