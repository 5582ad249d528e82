# GW-1802: a timestamp a little too far ahead made producers without idempotence double or reorder records

**Found by** a model that tested the fix of [CONN-1605](bug-conn-1605.md) and had not written it. That fix caused it.

**Cause.** Such a record got an error that clients retry. kafkajs then sends the request's other partitions again, and the Java client lets later batches overtake it.

**Fix.** Only an idempotent producer is told to retry, as that of Streams is by default.

**Test.** `RefusedRecordsTest#oneWithATimestampThatConsumersMayBeShownIsTakenALittleLater` has both kinds.
