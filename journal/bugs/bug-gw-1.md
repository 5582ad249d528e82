# GW-1: an idempotent librdkafka producer's record was logged twice

**How it showed.** In an outage a batch was answered `REQUEST_TIMED_OUT`, and logged later. Meanwhile kcat got `OUT_OF_ORDER_SEQUENCE_NUMBER` for a later batch, or
`MESSAGE_TOO_LARGE` in another partition, and the log then held the first batch twice.

**Cause.** At either answer librdkafka raises its epoch and renumbers all that is unacknowledged, in every partition. `Refusals` knew only the Java client, which does so
in one partition and only at a final error.

**Fix.** `Doubts` keeps, for each producer, the sequence numbers that it was told to retry and that are not yet acknowledged. A refusal waits for the answers to the batches that are under way,
and becomes `NOT_ENOUGH_REPLICAS` while any is in doubt. That holds for batches that are sent again too. The Java client, known by its name in ApiVersions, keeps the old rule alone.

**Siblings.** The gateway cannot know of an acknowledgement that was lost, of an answer that its predecessor gave, or of a batch that crosses the refusal on the wire.
The fix of [CHK-7](bug-chk-7.md) covers those.

**Tests.** `OutOfOrderBehindATimeoutTest` and `RefusalInAnotherPartitionTest`, with kcat on real processes, and `DoubtsTest`.

**Cost.** A refusal can come later, by as long as an outage lasts. A client that gives a batch up without raising its epoch gets the retriable error in place of refusals
until its next batch in that partition is acknowledged, or for 15 minutes.

**Second reading.** By reading only: no doubt was found that outlasts the batch it is about by more than the page says, and no two refusals that wait for each other. The shortened tests lack only their controls, and now also check what kcat reports.
