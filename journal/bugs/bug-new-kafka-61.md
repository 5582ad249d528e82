# NEW-KAFKA-61: a failover to a second gateway doubled a busy kafkajs producer's records

**How it showed.** A tester of the clients found it, on real processes. A gateway hung, a second took over at another port, and the first was taken away. Of 10 idempotent kafkajs producers with 8 sends under way each,
10 records with keys were logged twice, and later sends failed with `OUT_OF_ORDER_SEQUENCE_NUMBER`.

**Cause.** kafkajs lends a request its sequence numbers under a lock for each broker ID, and takes them back if it fails. Since the fix of [GW-4](bug-gw-4.md) two gateways had two IDs.
So while one send held number n and tried the dead gateway, the retry of the batch that was logged under n went to the new one under n + 1.

**Fix.** To a client that gives no name, every gateway is broker 0. kafkajs follows a broker whose address changes.

**Tests.** `FailBackTest#andItTakesBothGatewaysForOneBroker` fails without the fix. The race itself cannot be forced from outside kafkajs, so the tester's case was run again instead. `#kafkajsDoes` shows that it still fails over and back.

**Cost.** A librdkafka so old that it gives no name has GW-4 again.
