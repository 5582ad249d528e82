# NEW-KAFKA-94: kafkajs doubles a record with a key when its topic grows

**Found by** a model that [compared the gateway with Kafka's broker](../kafkajs-without-guesses.md), which does the same. It had no ID then.

**How it shows.** The connection closes in place of an answer, and the topic grows. The retry goes to the key's new partition, and is logged there too.

**Cause, from reading.** The gateway [refuses a moved record three times](bug-new-kafka-91.md) so that it comes round to its first partition, and then takes it. After a growth it never comes round.

**State.** It is open, and no fix has been tried. `KafkajsRetryTest` has its marked test, which sends kafkajs's requests itself.
