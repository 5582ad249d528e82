# NEW-KAFKA-93: a kafkajs producer that connects anew cannot repeat records with keys that it deals out itself

This bug is open. A tester of the gateway found it on real processes, in the fix of [NEW-KAFKA-91](bug-new-kafka-91.md). That stays, because it replaced a double for the same apps. Here nothing is lost or doubled.

**How it shows.** With no fault, a producer sent records with keys to a topic of six partitions, disconnected, connected, and sent them again. Its own partitioner dealt them out in turn, or at random.
The second send failed with `NOT_ENOUGH_REPLICAS` once kafkajs had used up its retries. With partitions that the app named it was taken after 4 s, and later sends overtook it.

**Cause.** Only a connection's next request shows that an answer has arrived. So the gateway holds the last request's records to their partitions for 15 minutes after the connection has closed.

**What was weighed.** Nothing was built. A proxy that loses the answer closes the connection just as the client does, and the same bytes follow. So to take the records after fewer refusals would double the retries of those apps again.
A partitioner that goes by the key is not affected, and nor are records that differ in a value or a header.

**Test.** `MovedRetriesTest#andWithinSixTriesIfTheAppDealsAtRandom`, which is marked as expected to fail.

Since the fix of [NEW-KAFKA-94](bug-new-kafka-94.md) it also follows a change of gateways, and if the topic has grown meanwhile the fourth try is refused too.

**Why it stays open.** [No gateway can tell the two cases apart](../what-kafkajs-does-not-say.md).

[A second check](../outside-the-promises.md) ran it on Kafka's own broker, which takes the send. So it stays a bug. The sends that overtake it are ones that the app has not awaited, and kafkajs reorders those with no fault on Kafka too.
