# KC-17: a confirmed save gave way to a group's older commits

**Who found it.** A model that listed the known bugs, by reading.

**How it showed.** It took [a thief's count of saves](a-used-up-count-of-saves.md) in a partition whose time was ahead, a save within seconds, and a further change of keys.

**Cause.** Another key reads a count as at most its write's certified time in microseconds. The honest save followed the thief's count, and was above its own bound.

**Fix.** Such a write is confirmed only once it has been repeated at a time that covers its count. Comparing the two tables by time was not taken, since two partitions have no common clock.

**Tests.** `LastingPositionsTest#aSaveThatFollowsSuchACountOutlastsTheNextChangeOfKeys`.

**Cost.** That one save waits for up to a minute.
