# GW-1702: a monitor that asked for the oldest offset made a group skip records

**Found by** a model that tested the fixes of groups on real processes and had not written them. No release had it.

**How it showed.** A monitor with a group's host and client ID listed the earliest offsets as the group began. Seven of eight such groups skipped a record at a later rebalance.

**Cause.** `StartWatch` noted no end while a connection of that name had looked up only the start. A monitor stays so, and nothing was ever noted.

**Fix.** Such a connection has about three seconds to fetch. The end is then noted, and a later fetch from the start still lowers it.

**Test.** `StartWatchTest#orOnceItHasHadItsTurnToFetch`.

**Cost.** None. A rebalance within those seconds belongs to [GW-805](bug-gw-805.md).
