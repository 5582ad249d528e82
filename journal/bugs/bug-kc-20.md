# KC-20: a kafkajs producer keeps failing after a lost answer. It is open

**Found by** a model that read the documents and the code.

**Cause.** kafkajs stamps a retry anew. The gateway takes a changed timestamp for that only if it is within a minute of its own clock. So the retry of a producer whose clock is further off is in conflict with its first try. A trimmed batch may leave nothing to compare with.

**What was weighed.** To accept such timestamps would [widen NEW-KAFKA-31](../what-kafkajs-does-not-say.md), and so trade a failure that is reported for an altered record.

**Test.** `KafkajsRetryTest` has its marked test.

**An attempt.** A draft took timestamps within ten minutes for fresh. The marked test passed, and so did the rest of `KafkajsRetryTest`. It was dropped all the same, because the marked test's two requests are also those of an app that stamps two equal events five minutes back. The second would be acknowledged with the first one's timestamp.
