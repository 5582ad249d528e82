# CORE-1405: the promise check's `backlog` failed after a recovery (it is NEW-KAFKA-70)

**Found by** a model that ran the promise check and had not written the gateway, with seven members and seed 140103, on 4b8dffdf1.

**How it showed.** After an outage, a restart of the gateway and a recovery that lost nothing, 160 records of a patient Java producer failed with `UNKNOWN_SERVER_ERROR`. Nothing was lost or doubled.

**Cause, from the run's record.** All 160 were in one of four partitions. Only there had a batch of that producer been logged and not acknowledged, 57 ms before the outage. It was the first to fail.
The producer had logged only 12 records there, so its run had not reached the 16 batches after which it keeps its publisher ID. The new gateway therefore could not rule out that the logged record was another producer's.

**Fix.** That was a case of NEW-KAFKA-70. [Sessions now show whose the record is](bug-new-kafka-70.md#sessions-show-where-an-id-was-passed-on), and that page names the test.
The scenario has since held twice with this seed and seven members, and once without the recovery. A seed does not fix whether the outage meets such a batch, and that was not looked up in those runs.
