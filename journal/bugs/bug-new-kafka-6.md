# NEW-KAFKA-6: a renumbered batch was logged twice if its original had been trimmed

**How it showed.** With requests made by hand on real processes, a batch was logged and trimmed, came again under its producer's next epoch, and was logged again.

**Cause.** `EarlierEpoch` compared the batch with the log alone, and took "trimmed" for "not there".

**Fix.** Where a topic can trim within 45 minutes, by time or by bytes, `RecentBatches` keeps a checksum of each record in a producer's last five batches. What the log has trimmed is compared with those.
A trimmed record that the gateway has no checksum of, as after a restart, could be any batch's. So batches fail, with `UNKNOWN_SERVER_ERROR`, until five different ones have, or as many records as are unknown.
Renumbered batches come before new ones, and a producer has at most five in flight, so the next is new. A batch that comes again because its error was lost counts once.

Storing the checksums in the exchange would spare the new batches, but would take a second round trip for every batch to such a topic.

**Tests.** `RenumberedBatchTest#norAreTheyOnceTheyAreTrimmed`, `#norByAGatewayThatCameAfterTheyWereTrimmed` and `#whichRefusesNoMoreBatchesThanCanBeInFlight`, on real processes, and `RecentBatchesTest`.
The real clients were run too: see [Kafka's clients through faults](../checks/kafka-clients-through-faults.md).

**Cost.** In such a topic, a producer that raises its epoch soon after a gateway's restart can have up to five new batches fail in each partition. The checksums take 4 bytes for each record, and for each app at most a thirty-second of the heap.
Every comparison asks a quorum how far the partition is trimmed.

**Second reading.** By reading: batches that are cut anew, lost errors, checksums that lose their room, and a retention that is shortened later. No double was found within five batches in flight.
The tests could fail by chance, as a span shows the member that has trimmed first, and a new record can be trimmed before its receipt arrives. They now wait for every member, and check the log's end where the offset is unknown.
