# NEW-KAFKA-47: kafkajs producers that paused used up their app's marks

**How it showed.** A tester of the gateway found it on real processes, in the fix of [NEW-KAFKA-20](bug-new-kafka-20.md). With no fault, 900 idempotent kafkajs producers each sent a record without a key every 28 s
to a topic of 12 partitions. From the 4,097th request on, sends failed with `NOT_ENOUGH_REPLICAS`. Nothing was lost or doubled.

**Cause.** After a pause as long as its timeout, a client may have given up on the last answer. Its next request goes to another partition, so its numbers prove nothing, and the mark must stay.
There was room for only 4,096, because every write held them all.

**Fix.** A mark also goes when the connection's next batch in one of its partitions numbers on from it. So a producer that gets its answers holds at most one for each partition, and the tester's case needs 10,800.
`MarkWrites` now writes all marks only now and then, and otherwise what differs from that write. So there is room for 28,000, and the tester's writes take under 8 KB on average in place of 147 KB.

No mark is dropped earlier than that, since a client may have any back-off. So the room is still a [limit](../../docs/reference/gateway.md#limits), of the same order as that on pairs of a producer and a partition:
by calculation 2,300 such producers of one app with 12 partitions, and 840 with any number. Producers in topics that can trim soon [may take half of it](bug-new-kafka-15.md).

**Tests.** `KafkajsRetryTest#anAppHasRoomForManyAnswersThatMayBeLostAndTheNextGatewayKnowsThemAll` and `MovedRetriesTest#aClientThatPausesLeavesNoMoreMarksThanThereArePartitions` fail without the fix.
The first replaces a test which asked that such a producer leave a single mark, as only a fix that could double records would. `MarkWritesTest` has the writes, also across a recovery.

**Cost.** The format of the marks has changed, and those that an earlier build wrote cannot be read until they expire, after 30 minutes. A gateway that takes over makes one more read, and one that outlives a recovery one more write.
