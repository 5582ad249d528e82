# NEW-KAFKA-12: a dry run approved topics that together exceed their member's limit

**How it showed.** By reading the fix of [GW-17](bug-gw-17.md). One request with two topics, each of over half of the member's partitions, would have been approved in full. The members would create only one.

**Cause.** Each topic was judged alone.

**Fix.** `TopicCreationRules.objectionsTo` counts the earlier topics of the request towards the member's limits. For the room in a group see [NEW-KAFKA-17](bug-new-kafka-17.md).

**Test.** `GatewayTest#aDryRunCountsAllOfItsTopicsTowardsTheMembersLimits`. It was seen to fail only with the fix of GW-17 reverted too.

**Cost.** None.
