# Kafka's clients through outages, takeovers, recoveries and key changes

These were single runs on seven real nodes, and are not among the tests. They were made before the library learned to fail the messages that follow a loss. Each had two librdkafka 2.0.2 processes and two of kafkajs 2.2.4, each with an idempotent producer and a consumer in a group, and one Java producer.
They wrote to two partitions of a topic that keeps all, and to two of one that keeps a second. The consumers read the first topic. A native subscriber recorded both.

| Run | Records | What came of it |
|---|---|---|
| Four outages of 5 to 8 s, three killed gateways, one that was frozen and replaced, and a freeze. The gateway went back and forth between two addresses. librdkafka and Java gave up after 6 s, so they renumbered often. | 17,133, and 18,205 in a second run | None was doubled or out of order, and every acknowledged one was at its offset. One kafkajs producer stopped in each run: see [NEW-KAFKA-10](../bugs/bug-new-kafka-10.md) and [NEW-KAFKA-15](../bugs/bug-new-kafka-15.md). |
| Three lost disks and a recovery without a loss, three members' key changes, and then a new gateway that knew only the founding roster | 27,626 | The same, and all producers went on unaided. Two of Java's sends timed out, with a limit of 3 s on waiting for metadata. |
| All nodes were restored from backups, and recovered with a loss | 6,761 kept | None was doubled or out of order. See below. |

**Groups.** librdkafka's missed no record in the first two rows. kafkajs's missed none on its default settings. With 1,000 retries in place of its default 5, in the first run and in the second row, it fell behind for good once the gateway had moved to the other address.
On the default settings it gives the old address up, and restarts by itself.

**Refusals.** In the first row about an eighth of librdkafka's records failed with `UNKNOWN_SERVER_ERROR`. It joins new records to renumbered ones, and such a batch is refused as a whole ([NEW-KAFKA-1](../bugs/bug-new-kafka-1.md)).

**After the loss.** kafkajs's consumers were stopped with an error, as [NEW-GATEWAY-1](../bugs/bug-new-gateway-1.md) intends. librdkafka's reported none, and why was not looked into; their sessions may have timed out first.
The gateway is a publisher that is ahead of the log, so no idempotent producer got through it, not even a new one, and it did not say why. After its restart the Java producer went on by itself. Those of librdkafka and kafkajs did not.
The [recovery guide](../../docs/reference/recovery.md#what-can-be-lost) now says to restart them all.

**Not run.** Any librdkafka newer than 2.0.2, a member's replacement, and an added group.
