# GW-2: one lost acknowledgement stopped an idempotent kafkajs producer for good

**How it showed.** The retry of a logged batch got `OUT_OF_ORDER_SEQUENCE_NUMBER`. kafkajs took its sequence number back, so every later send to the partition failed too.

**Cause.** kafkajs stamps records anew at each try. The timestamp is part of the logged bytes, so the log held other bytes under those numbers.

**Fix.** At a conflict `PinnedBatch` sends the records once more with the timestamp that was logged. It first tries the producer's last logged timestamp, and otherwise reads it from the log.
The library's proof still acknowledges each record, and it sends whatever part was not logged. Kafka's way, to go by the numbers alone, was not taken: it acknowledges a record with another value, which is then lost.

**Sibling.** See [NEW-GATEWAY-2](bug-new-gateway-2.md) for an app that may not read the topic.

**Test.** `KafkajsRetryTest`, on real processes: kafkajs itself, a retry to the next gateway with a timestamp for each record, and an app that may not read the topic.

**Cost.** Such a retry takes one more round trip to a member, or a read and a round trip for each distinct timestamp.

**Second reading.** By reading: a record that is acknowledged can differ from the logged one in its timestamp alone. That is now limited to a producer's first epoch ([NEW-KAFKA-1](bug-new-kafka-1.md)). A test found that a failed read became a final error: see [NEW-KAFKA-5](bug-new-kafka-5.md).
