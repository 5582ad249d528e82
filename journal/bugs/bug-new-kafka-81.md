# NEW-KAFKA-81: an app without marks had a batch acknowledged for a lost gateway's trimmed one

It was what was left of [NEW-KAFKA-52](bug-new-kafka-52.md). A developer of the gateway followed that lead up on real processes.

**How it showed.** The app's member lets no app create topics, and has not created the one for the marks. A gateway whose takeover a recovery lost had logged a batch, which kafkajs gave up and the topic trimmed.
The first gateway acknowledged the next batch, which came under the same numbers and was never logged.

**Cause.** The earlier fix relied on the write of the run's mark to show the recovery. No mark is written if their topic cannot be created, or if the app has no room for more.

**Fix.** Before trimmed numbers acknowledge a batch of a client without a name, the gateway writes its claim, unless it has done so since its last time without a look at it. That write shows any recovery, and fails if a successor still holds the claim.

**Test.** `LostRunsTest#norIsItIfTheAppHasNoMarks`, which fails without the fix.

**Cost.** After an outage, the first retry of a trimmed kafkajs batch waits for one write of the claim.
