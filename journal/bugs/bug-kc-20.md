# KC-20: a kafkajs producer keeps failing after a lost answer. It is open

**Found by** a model that read the documents and the code.

**Cause.** kafkajs stamps a retry anew. The gateway takes a changed timestamp for that only if it is within a minute of its own clock. So the retry of a producer whose clock is further off is in conflict with its first try. A trimmed batch may leave nothing to compare with.

**What was weighed.** Nothing was built. To accept such timestamps would [widen NEW-KAFKA-31](../what-kafkajs-does-not-say.md), and so trade a failure that is reported for an altered record.

**Test.** `KafkajsRetryTest` has its marked test.
