# GW-805: a running Kafka group skips records when its gateway restarts

**Who found it.** A model that tested the gateway and had not written it.

**The promises.** K6 says that consumers get records with none missing, and K39 that another gateway goes on from the last. A restart may cost time, but never a right answer.

**How it showed.** A librdkafka consumer with the defaults of `latest` and automatic commits had subscribed to a quiet topic, and had reached its end. The gateway was stopped and started, while a native app published. The consumer ran throughout, and never got the first 166 of 420 records. It is a race: a consumer that fetches before it is told to join again can get them all.

**The control.** The group has read and committed one record before.

**Cause, by reading.** librdkafka commits nothing for a partition from which it has had no record. A new gateway makes every group rebalance, so the consumer drops its position, is told that it has no offset, and begins at the new end. A takeover rebalances too, but was not run. Kafka loses such a position at a rebalance as well, but its coordinator keeps a group's generation through a restart, so that a broker's fault causes none.

**State.** It is open, and no fix has been built. `ResumedOffsetsTest#aRunningGroupWithoutACommitKeepsItsPlaceWhenTheGatewayRestarts` shows it.
The gateway cannot just store the end at which such a group began, because it is not told the group's `auto.offset.reset`. One with `earliest` would then skip its backlog.
What is left to try is to hand each group's generation and assignments over with the claim, so that a new gateway forces no rebalance.
