# NEW-KAFKA-46: a gateway that was restarted across a recovery failed running producers for 15 minutes

The check of the promises found it on real processes (`recovery`, seed 41425). The fix of [NEW-KAFKA-24](bug-new-kafka-24.md) caused it.

**How it showed.** A gateway was killed during an outage that ended in a recovery, which lost nothing. From then on all 6,289 records of two Java producers failed with `UNKNOWN_SERVER_ERROR`.
That lasted for 15 minutes, or until the producer was restarted.

**Cause.** The new gateway doubted every batch under a producer ID that an earlier one gave out. The Java client keeps its ID, and only raises its epoch.

**Fix.** Only batches that were under way at the takeover can be retries, and `DoubtedBatches` counts them off. Any batch that a producer sends is one of at most five that it has sent and not settled in that partition. After each failure it raises its epoch,
and gives the number 0 to the oldest that is left. So the fifth further batch that begins an epoch is new, and so is all after it.

- A batch whose answer is lost comes again, and counts once, by its checksums.
- A new batch that comes before renumbered ones does not have the number 0, and does not count.
- A batch is split only when it was too large to be logged, and then none behind it is logged either.

To take a later epoch at once would double a renumbered batch, as in [CHK-7](bug-chk-7.md). To take records that are stamped after the takeover would double a retry whose app sets its own timestamps.
To doubt only after a recovery that lost something needs proof that it lost nothing, and a loss need not be recorded.

**What it does not cover.** kafkajs never raises its epoch: [NEW-KAFKA-50](bug-new-kafka-50.md). The failures that remain for the others are open as [NEW-KAFKA-70](bug-new-kafka-70.md).

**Tests.** `LostRunsTest#aJavaProducerGoesOnIfItsGatewayIsReplacedAcrossARecovery`, which fails without the fix, and `DoubtedBatchesTest`.
Six real Java and librdkafka producers were also run through a recovery that lost 30 unacknowledged records, with a new gateway and 5% of its answers lost. None of the 30 was logged again, and all six went on.

**Cost.** In each partition the first batches of five epochs still fail, with those that were in flight behind them, and one more if it came before the gateway had its claim. What piles up in an outage makes large batches, so in that run each producer had between 15 and 973 records fail. A restart in the middle of the count begins it again. That it is over [is now stored](bug-new-kafka-70.md).
