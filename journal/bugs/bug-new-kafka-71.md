# NEW-KAFKA-71: a kafkajs heartbeat whose answer was held up was logged twice

A tester of the gateway found it on real processes, while attacking the fix of [NEW-KAFKA-30](bug-new-kafka-30.md), which caused it.

**How it showed.** A producer on its defaults had sent the same record without a key three times, 2 s apart. Later the answer to that record was held up for 31 s, and another send waited behind it. Four sends were acknowledged, and five records logged.

**Cause.** The gateway ignores long pauses after a record that the app has been seen to repeat, or a slow heartbeat would be refused each time. Since quick repeats are asked to come to the same partition, they counted as such records too. So the other send removed the mark.

**Fix.** A repeat that came because it was asked does not count.

**Test.** `MovedRetriesTest#aQuickHeartbeatWhoseAnswerIsHeldUpWhileAnotherSendWaitsIsLoggedOnce`, which was seen to fail without the fix. The tester's case was run again with kafkajs on real processes.

**Cost.** A quick heartbeat's first long pause leads to a refusal again, as it did before that fix.
