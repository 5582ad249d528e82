# LIB-2401: a Kafka consumer skipped all that was kept after a native reader had started at the beginning

**Who found it.** A model that tested the clients on real processes and had not written them.

**How it showed.** A native reader started at the beginning of a trimmed partition, and stopped before its first save. A librdkafka consumer of its name was given 0, found that out of range, and went to the end. It got 1 of 61 messages.

**Cause.** The gateway took a saved 0 for a mere lower bound only if it came with a time.

**Fix.** Any 0 that no Kafka consumer has committed is a lower bound, so the consumer is given the partition's start. A commit is known by the recovery that is stored with it. To save the trim point in place of the 0 would not help positions that are already stored.

**Test.** `ResumedOffsetsTest#aGroupThatBeganAtTheBeginningOfATrimmedPartitionGetsAllThatIsKept`.

**What stays.** `tally lag` counts the expired messages of such a position.
