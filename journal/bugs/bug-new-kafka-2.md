# NEW-KAFKA-2: a new kafkajs batch could be acknowledged for a trimmed one, and so be lost

**How it showed.** By reading. kafkajs passes the numbers of a batch that it has given up to its next one. If the first had been logged and then trimmed, the second was acknowledged, and never logged.

**Cause.** The log can show of a trimmed slice only that its numbers were used. The gateway took that for proof of a retry, which holds for the Java client and librdkafka, since they raise their epoch when they give up.

**Fix.** A client that gives no name, as kafkajs does not, gets `REQUEST_TIMED_OUT` for such a batch, unless this gateway knows that nothing else was ever sent under those numbers.

**Test.** `SleeperInATrimmedPartitionTest#aNewBatchUnderTheNumbersOfATrimmedOneIsNotAcknowledged`, on real processes.

**Cost.** Such a producer must be restarted, also if its batch was a true retry. It already had to be where the first batch is still in the log.

**Second reading.** A real kafkajs producer stopped at a true retry that the gateway could have known: see [NEW-KAFKA-10](bug-new-kafka-10.md). By reading, a contested run could acknowledge a trimmed stranger for any client: see [NEW-KAFKA-8](bug-new-kafka-8.md).
