# NEW-KAFKA-29: in a topic of over five partitions, a lost answer makes a default kafkajs producer's sends fail

This bug is open. A tester of the clients found it on real processes, in the fix of [NEW-KAFKA-20](bug-new-kafka-20.md). That stays, because it replaced a double.

**How it shows.** Records have no key, and one answer is lost. That send fails after about 10 s, and so does each later one that is dealt to its partition, until the producer is restarted. Nothing is lost or doubled.

**Cause.** On its defaults kafkajs makes six tries, and so never comes round to the first try's partition. It then keeps that partition's used number for its next record. With `retry.retries` of at least the number of partitions it goes on.

**What was weighed.** Nothing was built. To acknowledge the retry elsewhere would name a wrong partition. kafkajs deals in the order in which the metadata lists the partitions, so a gateway might turn that list to bring the retry round at once. That is left to try.

**Test.** `MovedRetriesTest#aClientWithFewerTriesThanATurnTakesGetsItsAcknowledgement`, which is marked as expected to fail.
