# CONN-1201: a failed connector's error put its password in a plain topic

**Found by** a model that tested the fix of [CONN-305](bug-conn-305.md) and had not written it.

**How it showed.** The trace of a failed connector quoted its password, and lay on a rival's disk.

**Cause.** Connect publishes such traces to its status topic, which was plain.

**Fix.** A new status topic with a usual name is encrypted, like that for the settings. `PlainCopiesTest` checks that.

**A second fix.** An older or otherwise named status topic is still plain. There `ConnectorTraces` logs the status with a notice in place of its trace. The batch gets `UNKNOWN_SERVER_ERROR`, since only records that are logged as they were sent may be acknowledged. By its source, Connect logs that error and does not retry.
An idempotent producer's batch is refused instead, since its retries are compared with the log. The frameworks use none for this.

**What else was weighed.** To refuse the record would leave a failed connector listed as running. To refuse all status records would do that to every connector of an upgraded worker.

**Cost.** Such a connector's trace is only in its worker's log, unless the operator lists the topic with `--plain-topics`. Traces that are logged already stay.

**Test.** `RefusedRecordsTest#aConnectorsFailureIsLoggedInAPlainTopicWithoutItsTraceAndIsNotAcknowledged` fails without the fix.
