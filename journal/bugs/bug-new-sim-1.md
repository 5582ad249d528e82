# NEW-SIM-1: a recovery did not excuse a node whose clock had been ahead

**How it showed.** In the first thirty seeds of `./tally simulate --losses`. A member lost its disk, reported from an empty folder and enacted the recovery, which told it that it was excused.
At its start a peer showed it an envelope from before the recovery, and it found amnesia again. Only a quorum of others could have let it rejoin, and there was none. So publishing never resumed (P8).
Twenty seconds of clock error were enough, if the report came soon after. A clock that had once been a day ahead did it for a day.

**Cause.** An empty folder takes its report's counter from the clock, and any higher counter was amnesia. [FORK-5](bug-fork-5.md) had given each recovery its own range of start numbers, and excused the earlier starts, but not their counters.

**Fix.** For a disk that has reported for the recovery that it has enacted, an envelope whose start is from before that recovery is no amnesia. Such a start signed only in views to which the disk will never go back.
The node still raises its counter above that envelope's. Peers keep only the highest, and would otherwise witness nothing that it signs from now on.

**Test.** `ReportWithALateClockTest`. Its first test failed before the fix. The second shows that the excused disk is still found to be old when it is restored.

**Cost.** None in speed or format.

**Second reading.** A start that knows the recovery is never excused. But one that does not know of it can also run after it, and its envelope then hid a vote: see [NEW-DISKS-20](bug-new-disks-20.md).

**Second reading.** By reading only. Whatever a disk signs once it knows the recovery, or under a later key, has a start above the excused ones, so a restored copy is still found out. Nothing was found.
