# Two slips in how a subscriber follows a topic's growth

Both were found by reading, and neither was in a release.

**A seek that never ended.** A position that cannot be in its partition, as when a recovery has lost that partition, makes the cursor throw. The change for growth dropped the code that caught this.
The error left the engine's turn, the seek's future never completed, and other seeks that waited for the same topic were dropped. Opening a partition now returns a failed future, and the application gets `DIVERGED`.

**Partitions that nobody had asked for.** A subscriber that had left a whole topic, and then sought one partition of it, was still given each partition that was added. Leaving the last partition now ends that.

**Tests.** `SubscribingTest#aPositionOfAnotherPartitionIdFailsItsSeekAndNoOther` and `TopicGrowthTest#aSubscriberThatLeftTheTopicAndSoughtOnePartitionGetsNoAddedOne`. Both failed without the fix.

**Cost.** None.
