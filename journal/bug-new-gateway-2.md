# NEW-GATEWAY-2: after a restart, a retry with new timestamps is not recognised if the app may not read the topic

**This bug is open.** It is what is left of [GW-2](bug-gw-2.md).

**How it shows.** An idempotent kafkajs producer writes to a topic that its app may not read. The gateway dies with a batch logged and not acknowledged. The next gateway answers the retry, and every later batch under those numbers,
with `REQUEST_TIMED_OUT`, until the producer is restarted. Nothing is lost or doubled.

**Cause.** The next gateway can learn the logged timestamp only by reading the record, which the members refuse.

**What was considered.** Acknowledging by the numbers alone, as Kafka does, would lose a record: kafkajs gives the numbers of a batch that it has given up to the next one. Searching for the timestamp that gives the slice's hash
works only for small batches. A whole fix lets an app fetch its own slices, which changes what members serve. An app that sets its own timestamps is not affected.

**Test.** `KafkajsRetryTest#andTheNextGatewayRecognisesThatOneToo`, which is expected to fail.
