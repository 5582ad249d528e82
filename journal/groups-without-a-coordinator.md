# Groups without a coordinator

**Problem.** Only Kafka's consumers could share a topic, because the gateway coordinates them. A Java app or `tally subscribe --group` had one reader at a time. And a group's lag showed only in its own app's gateway.

| Option | Why not |
|---|---|
| The nodes coordinate. | That is new replicated state, and a liar could hand one partition to two readers. |
| Share the gateway's coordinator. | It is a server for Kafka's rounds of joining, in which a consumer computes the assignment. Native subscribers cannot reach each other. |
| A register for each partition, with its lease and its position. | Each register keeps a publisher ID for good, and Kafka's consumers would no longer see the positions. |
| Leases in the table of positions. | Each heartbeat would write the whole table into a topic that keeps 30 days. |
| **One brief register holds the assignment, and the positions stay where they were.** | Chosen. |

Every 2 s a subscriber replaces the `GroupAssignment` by compare-and-set. That renews its leases, takes free partitions up to its share, and gives back what it has let go of.
All saves go through `SavedPositions`, so starts, expiry, warnings and Kafka's commits have one implementation. `GroupMembership` has the argument why no two read one partition, and why a late save undoes nothing.

**What it costs.** A heartbeat is two questions to a quorum, a fetch and a write. A save by any but the last writer reads and writes the whole table, and a subscriber that saved without pause would keep the others from ever getting a turn.
So each pauses a quarter of a second for every other subscriber, and a group has at most 16. In a test on one machine, 16 joined at once, lost their node, saw the topic grow from 8 partitions to 16, and had one each within 10 s. Nothing was measured between sites.

**`--share` is an option,** because a second `tally subscribe --group` has always taken over at once and fenced the first. As a default, a script that restarts a killed reader would wait 10 s.

**Lag.** Nothing lists a member's groups, so `LagSurvey` takes their names from the recent writes to its registers. A list that each group enters would spare that reading, but would be one more register that all apps must be able to write.

The first test with two sets of keys found [a bug in the store's search](bugs/a-fenced-save-that-never-ended.md).
