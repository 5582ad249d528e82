# GW-203: a gateway gave the count of partitions from before a growth

**Found.** A model that tested the gateway and had not written it found it. Most of eight producers that started together, 30 s after a growth, put a key in its old partition. At a takeover, running producers saw a topic shrink from four partitions to two.

**Cause.** `GatewayApp` noted the time at which a refresh began. So only the first request waited for it, for half a second at most, and the others got a copy of any age. A standby that nobody asked never refreshed.

**Fix.** `KnownTopics` now holds the copies. Every request for metadata waits for a look at the governance log that began after it, and that a quorum has answered. Only such a look can lower a count. The gateway also looks every 2 s, so an outage finds no old copy. After 1.5 s without a quorum, the gateway that leads answers from its copy, and any other answers `LEADER_NOT_AVAILABLE` and ends the connection. A partition beyond an unconfirmed count gets `NOT_LEADER_OR_FOLLOWER`, and is no longer called unknown.

That left a holder which missed a growth, because it was cut off from group 0 or that group had just halted. So a probe now also tells the governance height of the last growth that a gateway has seen. Without a quorum, a gateway waits for fresh probes, and gives no count if a peer has reported a later growth, even a peer that has died since. Any other gateway answers, [also a standby](bug-conn-402.md).

Two simpler fixes were rejected. To note the time of a refresh when it succeeds still lets a standby lag by five seconds. To answer `LEADER_NOT_AVAILABLE` everywhere without a quorum would stop readers in an outage, and all groups while group 0 is down.

**Cost.** Metadata takes a round trip to the members, which requests share, and each app asks once more every 2 s. Without a quorum it takes up to 0.4 s more in a cluster. A gateway that hears from neither group 0 nor a peer cannot tell a growth from an outage of that group, in which readers and the other groups must go on. It gives the count that it last saw, as a native client uses it. [No record is lost](bug-gw-202.md) by that.

A client keeps a count for five minutes, so it went on placing keys by such a one long after the cut had ended. Now a gateway that learns of a growth ends every connection on which it has given an unconfirmed count. Clients ask again then.

A gateway that was cut off from group 0 alone still logged records in the other groups, by the old count, for as long as the cut lasted. Without a quorum it now asks f + 1 members of any of the topic's groups before it gives a count, as a native publisher does. It waits 1.5 s for them, once in an outage, and asks again every 2 s.

**What is left.** Keys that are placed during the cut go by the old count. Take two runs, in which a gateway reaches one member and no peer. In one the others are down, and nothing has grown. In the other they are cut off from it, and have added partitions. The gateway sees the same in both. In the first, P5 needs it to give the count, since no Kafka consumer reads without one. To withhold it was tried, and [stopped readers](bug-conn-402.md). A producer's request for metadata is the same as a consumer's, and the answer has no field for "possibly stale". So the old count itself cannot be avoided, unless a growth waits for every gateway, so that one which is down would veto it.

A model that checked this argument found that it does not cover the misplaced keys, and proposed to hold back records with keys from a client that has an unconfirmed count. That was not built, for three reasons.

1. **Holding back moves no key.** The Java client and librdkafka choose a record's partition once. After the cut they send the batch to the same one, so only a final refusal keeps it out.
2. **The gateway that must refuse cannot know.** A client takes its queued batches to whichever gateway serves next, and after a cut that is seldom the one that gave the count. That one may be dead, and could store nothing while it was cut off. The next sees a key in partition 0, from a client that has just asked it and got the true count. It sees the same bytes from an app that names partition 0, which it must serve.
3. **Where it can know, it would fail correct apps.** Every running producer asks again during a cut, and gets the unconfirmed count. Its queued records would all fail at a growth, though a message is promised to keep its first partition through every resend. With `acks=0` they would be lost.

So what remains is a record that was placed before its gateway could know of the growth. A key's order is [not promised](../../docs/guides/governance.md#adding-partitions) for that, but a producer that starts after the growth can meet it.

**Test.** `TopicsAsToldTest`, whose first two tests fail without the fix, and its `aHolderThatHasMissedAGrowthLeavesTheCountToTheStandbyThatHasSeenIt`. Its `aClientThatGotAnOldCountLosesItsConnectionOnceTheGatewayLearnsOfTheGrowth` has the closed connection, and `OneGroupDownTest#aGatewayThatIsCutOffFromGroupZeroLearnsOfAGrowthFromTheTopicsOwnGroup` fails without the last fix. What is left has a marked test in `OpenBugsTest`.

**How it left the list.** [A second check](../outside-the-promises.md) found that it needs more than f members out of the gateway's reach, and that a Kafka broker which is cut off does the same. It is now in [the gateway's guide](../../docs/reference/gateway.md#what-kafkas-clients-bring-about-themselves). `TopicsAsToldTest#aGatewayGivesAnOldCountOfPartitionsOnlyWhileMoreThanFMembersAreOutOfItsReach` has taken the marked test's place.

## Seed 201006

In one run of seven members on e5fc271fd, group 0 halted 9 s after a growth. librdkafka's producers failed 293 records as being for an unknown partition, and 3,341 more after the recovery. None was logged.

This bug is the likely cause, by reading. A gateway that nobody had asked since the growth could not refresh its copy in the outage, and gave the old count. librdkafka then fails the records of the partitions that seem to be gone. After a failure it raises its epoch, and after a recovery [each new epoch's batches fail](bug-new-kafka-70.md) in another group's partitions.

At first that was not proven. The same three steps on e5fc271fd failed no Kafka record in one further run. The whole seed on the fixed code failed none for an unknown partition, but there the growth came after the recovery. It failed 20 with the unknown outcome of NEW-KAFKA-70.

A smaller case then brought the same failures about at will. It has four members and two gateways. Two idempotent producers of librdkafka 2.6.1 start at the standby, which so learns of a topic with 2 partitions and sends them to the holder.
The topic grows to 6, and 9 s later all nodes freeze for 50 s. The producers' requests to the holder time out, so they ask the standby again.

| Code | The standby's count in the outage | Failed as being for an unknown partition | Failed otherwise, or never settled |
|---|---|---|---|
| e5fc271fd, in two runs | 2 | 99 and 212 | 887 and 1,697 |
| e5fc271fd, with the standby asked about the topic after the growth | 6 | 0 | 0 |
| e5fc271fd, with producers of 2.14 that start at the holder | 2 | 0 | 0 |
| 44449001f | 6 | 0 | 0 |

Each run sent about 3,400 records. The failures were in the new partitions, as in the seed, and those took few records or none after the outage. So the seed is explained, though its own timing was never repeated.
The earlier tries probably missed because no producer asked a gateway that had been left out since the growth.

Four runs with librdkafka 2.3.0, on old and new code alike, ended in that client's fatal "Unable to reconstruct MessageSet". That is [its own bug](https://github.com/confluentinc/librdkafka/issues/4736), which 2.5 has mended.
