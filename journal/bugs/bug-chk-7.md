# CHK-7: Kafka's Java producer doubled a record after it had given up on another

**How it showed.** With the answers lost until the producer gave up on batch A, batch B behind it was logged twice. Kafka's own broker does the same.

**Cause.** If a request fails when its batch is past `delivery.timeout.ms`, the client raises its epoch and renumbers all batches in flight. librdkafka does so whenever a message times out. No answer prevents it, since any may be lost.

**Options.** A renumbered batch cannot be told from a new one with the same bytes and timestamps, so logging it can double and acknowledging it can lose. Logging a batch only when it comes
a second time would avoid the question, but allows one batch in each back-off of 100 ms. The third answer is an error, which does neither harm.

**Fix.** `EarlierEpoch` compares the first batch of a new epoch with the producer's last slices. It gets their headers from the log, by sending a record under numbers that are proven to be taken. So it works after a restart,
and for an app that may not read. An equal batch fails with an error that gives its offset in the log. The producer raises its epoch again, and the next batch is compared, until one is new.

**What it did not cover.** A slice that has been trimmed ([NEW-KAFKA-6](bug-new-kafka-6.md)), one whose ID has expired, and the first batch of an epoch from a client that gives no name ([NEW-KAFKA-7](bug-new-kafka-7.md)). All are fixed.

**Test.** `RenumberedBatchTest`, on real processes, with and without a restart. The first case, with the real Java client behind a proxy that loses answers, was run again: B was logged once, and failed with that error.

**Cost.** The first batch of a new epoch waits for a quorum's answer and about six round trips to a member. A renumbered record that is logged is reported as failed. A new batch that equals one of the producer's last five
in all its bytes and timestamps is refused if it is the first of an epoch.

**Second reading.** Three ways to double a record all the same were reproduced and fixed, among them the dead gateway's slice: see [NEW-KAFKA-1](bug-new-kafka-1.md). By reading, the probe is sent only under numbers that the log is proven to hold, so it is neither logged nor fences anyone.
