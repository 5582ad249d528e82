# A producer that is not idempotent had its records multiplied, reordered or lost in silence

**How it showed.** One record that librdkafka sent during an outage of 100 s was logged four times. A stall of 3 s put about 430 of 3,000 records out of place. A batch with `acks=0` failed, and the client got no sign.

**Cause.** Every try was handed to the client library, which keeps it for ever. A batch that found too little memory or allowance was refused, and the next was taken.

**Fix.** [slowing-down-and-not-refusing](../slowing-down-and-not-refusing.md) has it, and its cost.

**Tests.** `ProducersWithoutIdempotenceTest`, `PlainProducersTest` and `BatchMemoryTest`.
