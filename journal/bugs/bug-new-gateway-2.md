# NEW-GATEWAY-2: after a restart, a retry with new timestamps is not recognised if the app may not read the topic

It is what was left of [GW-2](bug-gw-2.md).

**How it showed.** An idempotent kafkajs producer wrote to a topic that its app may not read. The gateway died with a batch logged and not acknowledged. The next gateway answered the retry, and every later batch under those numbers,
with an error, until the producer was restarted. Nothing was lost or doubled.

**Cause.** The next gateway could learn the logged timestamp only by reading the record, which the members refuse.

**Fix.** Before it sends such a batch, the gateway notes its timestamp in the claim (`TriedStamps`). The next one tries those timestamps, and it is still the log's proof that acknowledges each record.

Acknowledging by the numbers alone, as Kafka does, would lose a record: kafkajs gives the numbers of a batch that it has given up to the next one. An entry in the handover log for each batch would push other producers' runs out of it.

**Tests.** `KafkajsRetryTest#andTheNextGatewayRecognisesThatOneToo`, on real processes, and `TriedStampsTest`.

**Cost.** Each batch of an idempotent client without a name, to a topic that its app may not read, takes a write of the claim first. The claim has a second note, of up to 64 KiB. That holds an app's last 2,340 tries, and of each producer and partition only those of its latest batch.
