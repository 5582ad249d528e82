# NEW-PROGRESS-8: a liar can overrun its share of the disks by the locks of the last minutes

This is open. It is what is left of [KN-LOCKS](bug-kn-locks.md).

**How it shows.** With a share of 1 MiB, two liars saved up locks for about two minutes and had 150 MiB logged. A lying leader without locks gets at most 135.

**Why it stays.** A lock may have been committed somewhere, so no replica may refuse it. Charging a batch until it is superseded was weighed for KN-LOCKS, and would in time have vetoed honest leaders. No further fix was attempted.
By that page the overrun ends at about seven minutes of 8 MB a second, which is 3.4 GB. Trimming gives it back.

**Test.** `SavedUpLocksTest#norDoTheLastMinutesLocksOverrunAShare`.
