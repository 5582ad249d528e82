# NEW-KAFKA-18: a large kafkajs batch was logged and refused, in a topic that can trim

**How it showed.** A developer of the gateway found it by reading, and then on real processes. In a topic that is limited by bytes or keeps under 45 minutes, an idempotent batch of 4,097 records from a client without a name
got `INVALID_REQUEST`, which says that nothing was logged. One of over about 1 MiB would too.

**Cause.** The fix of [NEW-KAFKA-10](bug-new-kafka-10.md) hashed the batch as if it were one slice. That threw for a batch of several, after the batch had been sent.

**Fix.** The hash is the root of a tree of any size.

**Test.** `KafkajsRetryTest#aBatchOfSeveralSlicesIsAcknowledgedInATopicThatCanTrim`, which fails without the fix.

**Cost.** None.
