# NEW-KAFKA-90: an equal record that failed let a kafkajs retry into another partition

**How it showed.** A tester of the gateway found it on real processes. An idempotent kafkajs producer on its defaults began seven sends without keys together, and two had the same value with different timestamps of the app's own.
The connection closed in place of the first answer. That record was acknowledged once, and logged in two partitions.

**Cause.** The hash of a [mark](bug-new-kafka-20.md) leaves out timestamps, so the two sends shared one. The second was dealt to the first's partition, took the mark over, and failed with a conflict.
A final error asks for no retry, so the connection's next request removed the mark, though the first send had yet to retry.

**Fix.** A request that has found its mark there, and then fails, leaves it there. It goes when such records are acknowledged, or when it expires.
The one exception is the error that ends [10 minutes of refusals](bug-new-kafka-20.md), after which the producer must be restarted.

To put the app's own timestamps into the hash was weighed. One can turn from recent to old between two tries, and the retry would then miss its mark.

**Tests.** `KafkajsRetryTest#anEqualRecordThatFailsInItsPlaceDoesNotLetARetryMove` and `MovedRetriesTest#norDoesTheFailureOfAnotherSendWithTheSameRecords` fail without the fix. The tester's case was run again with kafkajs on real processes.

**Cost.** None without a fault. If the first send gives up, equal records are led to its partition and fail there until the producer is restarted, as all others that are dealt to it already did.
