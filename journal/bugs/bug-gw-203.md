# GW-203: a gateway gave the count of partitions from before a growth

**Found.** A model that tested the gateway and had not written it found it. Most of eight producers that started together, 30 s after a growth, put a key in its old partition. At a takeover, running producers saw a topic shrink from four partitions to two.

**Cause.** `GatewayApp` noted the time at which a refresh began. So only the first request waited for it, for half a second at most, and the others got a copy of any age. A standby that nobody asked never refreshed.

**Fix.** `KnownTopics` now holds the copies. Every request for metadata waits for a look at the governance log that began after it, and that a quorum has answered. Only such a look can lower a count. The gateway also looks every 2 s, so an outage finds no old copy. After 1.5 s without a quorum, the gateway that leads answers from its copy, and any other answers `LEADER_NOT_AVAILABLE` and ends the connection. A partition beyond an unconfirmed count gets `NOT_LEADER_OR_FOLLOWER`, and is no longer called unknown.

Two simpler fixes were rejected. To note the time of a refresh when it succeeds still lets a standby lag by five seconds. To answer `LEADER_NOT_AVAILABLE` everywhere without a quorum would stop readers in an outage, and all groups while group 0 is down.

**Cost.** Metadata takes a round trip to the members, which requests share, and each app asks once more every 2 s. One case is left. If group 0 halts within 2 s of a growth that only a standby has seen, and no member of it can be reached, the holder gives the earlier count until one can. [No record is lost](bug-gw-202.md) by that.

**Test.** `TopicsAsToldTest`, whose first two tests fail without the fix.
