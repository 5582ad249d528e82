# sarama was taken for kafkajs, and franz-go for librdkafka

**Found by** a model that read the clients' sources beside the gateway's. No run had shown harm.

**sarama.** Up to 1.45 it gives no name, and sends Produce 7 with a leader epoch of 0, as kafkajs does. But up to 1.45.0 it leaves a batch's largest timestamp at −1, which kafkajs never does. `UnnamedLibrary` now checks that too, and sarama gets the rules for any client without a name.

The idempotent batches of 1.45.1 and 1.45.2 have that timestamp, and no field of theirs was found that differs from kafkajs's. They still get its rules, which cost a second round trip. From 1.46 sarama gives its name.
The producer's ID could carry what its first request showed, but IDs that are in use have arbitrary bits, so running kafkajs producers would have lost their aids. Idempotent producers of 1.45.0 and 1.45.2 logged 631 and 649 records once through a killed gateway, in one run.

**Any other name counted as librdkafka's.** Four rules went by that.

| Rule | For sarama and franz-go |
|---|---|
| A batch behind a failed one is told to retry, and is not called out of order. | It stays, as it suits every client. |
| A look-up of offsets waits, and does not fail early. | It stays. |
| A failed look-up of a group's offsets is answered as if the coordinator were loading. | It stays. By their sources, both ask again. |
| A batch behind records that a recovery has lost gets `UNKNOWN_SERVER_ERROR`. | They now get `OUT_OF_ORDER_SEQUENCE_NUMBER`, as from Kafka. By its source, franz-go begins a new epoch at that, and not at the other. |

`ClientSoftware` now knows librdkafka by its name or version, and each rule asks for the habit that matters to it. A wrapper that hides both stops aloud after such a loss, as it would with Kafka.

**Tests.** `UnnamedLibraryTest`, `ClientSoftwareTest` and `GatewaysThroughRecoveriesTest#aBatchBehindLostOnesIsCalledOutOfOrderUnlessItIsLibrdkafkas`. No real franz-go was taken through a recovery.
