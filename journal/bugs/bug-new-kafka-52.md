# NEW-KAFKA-52: after a lost takeover, a kafkajs batch was acknowledged for a trimmed one

A tester of the gateway found it on real processes, while attacking the fix of [NEW-KAFKA-44](bug-new-kafka-44.md).

**How it showed.** The gateway whose takeover a recovery lost had logged a batch, which kafkajs gave up and the topic trimmed. The first gateway acknowledged the next batch, which came under the same numbers and was never logged.

**Cause.** It was certain that nothing had been sent under those numbers. The lost gateway's later session fences only numbers that are unused.

**Fix.** For as long as a run's ID lives after a recovery that puts its producer in doubt, trimmed numbers acknowledge nothing to a client without a name. The write of the run's mark shows that recovery before the batch is sent.

**What was left.** An app that writes no marks: [NEW-KAFKA-81](bug-new-kafka-81.md).

**Test.** `LostRunsTest#aNewBatchIsNotAcknowledgedForATrimmedOneOfTheLostGateway`. With the fix taken out, the new batch was seen to be acknowledged.

**Cost.** For 30 minutes after a recovery, a true retry of a trimmed batch gets timeouts too, until its producer is restarted.
