# OUT-11: a franz-go producer hung without an error

**Found by** a model that ran outside clients against the gateway and had not written it.

**How it showed.** Two of four producers of franz-go 1.22 stopped for good, one of them before any fault.

**Cause.** franz-go greets a broker with ApiVersions 5. The gateway refused that with its whole list of requests, where Kafka lists only the handshake. franz-go then uses the list and does not ask again, so that connection had no name, while its later ones had.
The first was shown broker 0 without an epoch, and the others a broker with another ID and the epoch 0. franz-go ignores a leader without an epoch once it has seen one, but takes the list of brokers, so its leader was in no list.

**Fix.** The refusal lists only the handshake, and version 5 is taken. The cluster and the broker that it names are not checked, as they were not before. The kind is ended too: [a request of today's versions gets the same cluster](../one-cluster-for-kafkas-clients.md), with or without a name.

**Runs.** Four producers of franz-go 1.22.5 each sent about 1,900 records to two gateways, whose holder was killed halfway. Before the fix, two hung with 0 and 1,079 acknowledged. After it, all four had every record acknowledged and logged once. Each was one run.

**Tests.** `OneClusterTest`, and two cases of `KafkaConnectionTest`. Three planted bugs show that they fail without their rules.
