# GW-1601: after an outage, a partition had two owners

**Found by** a model that tested the clients on real processes and had not written them.

**How it showed.** Two of four nodes were frozen for 55 s, while one of two Java consumers worked through a batch. Both kept sending heartbeats. Afterwards the idle one was given both partitions, and 58 records were processed twice and out of order.

**Cause.** A gateway without a confirmed claim takes no heartbeat, but it went on timing its consumers out.

**Fix.** Sessions and rebalances now run by a `SessionClock`, which stands still while the claim is not valid or the gateway is frozen.
To count failed heartbeats as heard would have missed consumers that are looking for their coordinator. To count anew after each outage would never drop a dead consumer while the quorum comes and goes.

**Test.** `GroupThroughFaultsTest#aBusyConsumerKeepsItsPartitionThroughAnOutageThatOutlastsItsSession`.

**Cost.** A consumer that has died in an outage, or has dropped its member ID there as librdkafka does, holds its group up for the rest of its session afterwards.
