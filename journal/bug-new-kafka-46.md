# NEW-KAFKA-46: a gateway that is restarted across a recovery fails running producers for 15 minutes

This bug is open. The check of the promises found it on real processes (`recovery`, seed 41425). The fix of [NEW-KAFKA-24](bug-new-kafka-24.md) caused it. That stays, because it replaced a double,
while here nothing is lost or doubled, and the error says what to do.

**How it shows.** A gateway was killed during an outage that ended in a recovery, which lost nothing. From then on all 6,289 records of two Java producers failed with `UNKNOWN_SERVER_ERROR`.
That lasts for 15 minutes, or until the producer is restarted.

**Cause.** The new gateway doubts every batch under a producer ID that an earlier one gave out. The Java client keeps its ID, and only raises its epoch.

**What was weighed.** Nothing was built. Only batches that were under way at the takeover can be retries, but nothing in a batch says that it was.

- To take a later epoch would double a batch that the client has renumbered, as in [CHK-7](bug-chk-7.md), and the runs to compare it with are what may be lost.
  To fail five batches in each partition first is left to try. It needs an argument that holds although answers get lost, batches get split, and a new batch can come before renumbered ones.
- To take records that are stamped after the takeover would double a retry whose app sets its own timestamps, or whose clock is ahead.
- To doubt only after a recovery that lost something needs proof that it lost nothing. A loss need not be recorded.

**Test.** `LostRunsTest#aJavaProducerGoesOnIfItsGatewayIsReplacedAcrossARecovery`, which is marked as expected to fail.
