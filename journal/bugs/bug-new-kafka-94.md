# NEW-KAFKA-94: kafkajs doubles a record with a key when its topic grows

**Found by** a model that [compared the gateway with Kafka's broker](../kafkajs-without-guesses.md), which does the same. It had no ID then.

**How it shows.** The connection closes in place of an answer, and the topic grows. The retry goes to the key's new partition, and is logged there too.

**Cause, from reading.** The gateway [refuses a moved record three times](bug-new-kafka-91.md) so that it comes round to its first partition, and then takes it. After a growth it never comes round.

**Fix.** If the topic [has grown since the first try](bug-gw-901.md), only refusals of an unchanged request count towards the three. kafkajs asks for the partitions between two tries, so its moved retry is never taken, and the send fails aloud. Where records with keys go is now stored as a mark too, since a closed connection most often means a new gateway. To lead the retry back by [showing the old count](../what-kafkajs-does-not-say.md#what-else-was-weighed) could lose records.

**Cost.** Each request with keys takes a second round trip, and waits while the group that holds the marks is down. aiokafka and kafka-python are spared unless the app sets a client ID. [NEW-KAFKA-93](bug-new-kafka-93.md) reaches further. An answer that kafkajs gives up on unnoticed is still [NEW-KAFKA-91](bug-new-kafka-91.md).

**Test.** `KafkajsRetryTest#aRecordWithAKeyIsLoggedOnceThoughItsTopicGrowsBeforeTheRetry`, which sends kafkajs's requests itself.
