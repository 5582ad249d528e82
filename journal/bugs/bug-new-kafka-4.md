# NEW-KAFKA-4: just after a restart, the offsets of a live group could be reset from outside

**How it showed.** By reading, and then in a unit test. Until its first consumer had joined the new gateway, a group passed for empty and took a commit from outside, as Kafka's tool sends it to reset offsets.
The consumers were still reading, and their next commit would have undone the confirmed reset in silence. Kafka refuses it.

**Cause.** [GW-13](bug-gw-13.md) made the rebalance wait for the earlier gateway's consumers, but not this check.

**Fix.** A group that awaits consumers is not empty.

**Test.** `AwaitedConsumersTest#nobodyFromOutsideResetsTheOffsetsOfItsGroup`.

**Cost.** If the consumers died with the gateway, a reset is refused until their sessions have timed out, as with Kafka.

**Second reading.** By reading only: a commit from outside is refused for as long as any consumer is awaited or has joined, and the awaited ones are loaded before any request is routed. Such a group is still *described* as empty, so a tool learns of the consumers only from that refusal.
