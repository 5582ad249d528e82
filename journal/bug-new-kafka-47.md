# NEW-KAFKA-47: kafkajs producers that pause use up their app's marks

This bug is open, and was narrowed. A tester of the gateway found it on real processes, in the fix of [NEW-KAFKA-20](bug-new-kafka-20.md). That stays, because it replaced a double.

**How it shows.** With no fault, 900 idempotent kafkajs producers each sent a record without a key every 28 s to a topic of 12 partitions. From the 4,097th request on, sends failed with `NOT_ENOUGH_REPLICAS`. Nothing is lost or doubled.

**Cause.** After a pause as long as its timeout, a client may have given up on the last answer. Its next request goes to another partition, so its numbers prove nothing. The mark then stayed for 15 minutes.

**What was fixed.** A mark now also goes when the connection's next batch in one of its partitions numbers on from it, however many requests lie between. So a producer that gets its answers holds at most one mark for each partition.
That costs a map for each connection.

**What is left.** The tester's case still needs 10,800 marks. By calculation, an app has room for 4,096 such producers divided by the number of partitions, and for about 130 if there are 32 or more.
To drop a mark when no retry has come for a minute or two would double the record of a client with a longer back-off. More room would make every write of the marks larger. Neither was built.

**Tests.** In `MovedRetriesTest`, `aClientThatPausesLeavesNoMoreMarksThanThereArePartitions` fails without the fix. `aClientThatPausesAndGetsEveryAnswerLeavesOneMark` is marked as expected to fail.
