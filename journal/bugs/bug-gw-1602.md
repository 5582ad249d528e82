# GW-1602: after an outage, a running Kafka group skipped records

**Found by** a model that tested the clients on real processes and had not written them.

**How it showed.** A Java consumer with `latest` had no commit in a quiet partition, and was busy for 110 s with one poll. Two of four nodes were frozen for 55 s. It never got five records that were then acknowledged there.

**Cause.** The gateway dropped it during the outage, and cleared the starts of its empty group 30 s later.

**Fix.** It is no longer dropped. [GW-1601](bug-gw-1601.md) has the fix, the test and the cost.
