# NEW-KAFKA-31: two kafkajs records that differ only in a present timestamp can be taken for each other

This is no longer listed as a bug, as the end of this page explains.

It was once closed without a fix, since Kafka's own broker does the same ([kafkajs-without-guesses](../kafkajs-without-guesses.md)). The page describes it as it stood while it was open. It is what is left of [NEW-KAFKA-26](bug-new-kafka-26.md), and the author of that fix found it by reading.

**How it shows.** An app stamps two otherwise equal records itself, within a minute of sending them. The first one's answer is lost, and kafkajs gives its number to the second. That is acknowledged, and the log holds the first one's timestamp.

**Why no fix is possible.** The request is byte for byte what kafkajs sends when it stamps a retry anew: its own encoder gave equal bytes for both. To refuse it would bring [GW-2](bug-gw-2.md) back, where every lost answer stopped the producer.

A second developer weighed refusing it once, since a retry then comes with yet another timestamp and the app's own record with the same. But a third such event takes the number meanwhile, and looks like that next try.
However many tries the gateway asks for, as many events look the same, and each refusal takes one of the six tries that every real retry has. That was not built.

**Test.** `KafkajsRetryTest#norIsOneThatTheAppHasStampedWithThePresentTime`, which is marked as expected to fail.

**Why it has no fix.** [No gateway can tell the two cases apart](../what-kafkajs-does-not-say.md).

**How it left the list.** [A second check](../outside-the-promises.md) found that the client brings it about, and that Kafka's own broker does the same. It is now in [the gateway's guide](../../docs/reference/gateway.md#what-kafkas-clients-bring-about-themselves). `KafkajsRetryTest#twoEqualEventsWithPresentTimestampsUnderOneNumberAreBothLoggedWithTheFirstTimestamp` has taken the marked test's place.
