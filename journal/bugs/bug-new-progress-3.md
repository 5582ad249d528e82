# NEW-PROGRESS-3: one app could stretch honest nodes' timeouts to seconds

**How it showed.** In a review of [CHK-2](bug-chk-2.md). With three clocks 50 ms ahead of the rest, eighteen slices raised those nodes' period from 0.5 s to 3.4 s. A dead or censoring leader then lasts that much longer.

**Cause.** Since that fix a slice is timed as soon as its ID is valid by the replica's own clock. An app gave its IDs the longest life that the faster clocks allow. Each leader refused the slice, and took it when it was repeated a period later.
That wait counted as what leaders need, and the period is twice what they need.

**Fix.** The wait does not count for a slice whose ID a slower clock may not have allowed yet. Its timer runs as before.

**Test.** `IdsAtTheLongestLifeTest`.

**Cost.** None.
