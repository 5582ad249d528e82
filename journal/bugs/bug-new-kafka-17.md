# NEW-KAFKA-17: a dry run approved topics for which no group had room, and counted a name twice

**How it showed.** A developer of the gateway found it while attacking the fix of [NEW-KAFKA-12](bug-new-kafka-12.md), in unit tests that compare a dry run with the governance log. Seven topics of 9,000 partitions
were all approved, where the log took fewer. A topic that was named twice was charged twice, so a later one that fitted was refused.

**Cause.** The earlier topics of a request counted towards the member's limits, but not towards the room in the groups. And the second mention of a name creates nothing.

**Fix.** `TopicCreationRules.objectionsTo` places each approved topic in a copy of the table's counts, and skips a name that it has approved.

**Tests.** `DeletedTopicsRoomTest#aDryRunCountsItsEarlierTopicsTowardsTheGroupsRoom` and `#andCountsATopicThatIsNamedTwiceOnlyOnce`. Both fail without the fix.

**Cost.** None.
