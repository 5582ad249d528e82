# Facts beside a committed offset

**Problem.** Kafka's consumers commit a bare offset. It does not say of which log it is, so groups skipped records after a loss ([NEW-GATEWAY-1](bugs/bug-new-gateway-1.md)).
Nor does the lack of one say whether the group is older than the partition ([OUT-7](bugs/bug-out-7.md)). Gateways and libraries of level 2 share the tables during an upgrade, and refuse any byte that they do not know.

| Option | Why not |
|---|---|
| A new format of the tables | It would stop every app that has not upgraded. |
| A whole `Position` for each commit | It takes a look-up in the partition for each offset, and about 70 bytes of a table that holds 1 MiB. |
| Bytes behind the packed table | Level 2 ignores them, but its next write drops them for all groups. |
| Kafka's leader epochs | They would also protect a running consumer of Java's client or a recent librdkafka. But clients ignore metadata with a lower epoch, so a gateway that has not heard of a recovery could no longer name a leader. They were [added later](bugs/bug-new-gateway-1.md), since such a client asks again. |
| **Two entries among the position's former keys** | Chosen. Level 2 keeps them while the position stands, drops them when it moves it, and never finds them revoked. |

None was timed. `CommitFacts` has the last recovery of the partition's nodes, and the count of partitions when the group began.

A recovery's number that is too low would set a group back to the last loss, however long ago. So the gateway asks a quorum for it, at most every 2 s for each group of nodes.
If none answers in 2 s, a commit takes the last number that was confirmed, or none. A commit that only repeats its offset keeps its old number, unless the group has been set back since.

To go on, `TallyClient.keptUpTo` takes the height that the signed recoveries have kept of that one, and finds its offset by a binary search.
