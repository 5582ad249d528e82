# GW-9: after a restart, a sleeping producer could not write to a topic that is limited by bytes

**How it showed.** A producer slept through a restart and the expiry of its ID. Its next send expired where the topic keeps 1 MiB, and succeeded where all is kept.

**Cause.** An inherited run ends only on proof of how far its ID came. The partition had trimmed that proof, and `ProducerState` foresaw trimming only by time.

**Fix.** The guess from the retention is gone. When a batch comes for an open run whose ID expired over a minute ago, the gateway looks at the partition's certified trim point. If that is past the expiry, the run ends before the batch.
A batch that was sent in the first half of the ID's life is by then past the longest delivery timeout. One that was sent later is noted in the handover log, and is exempt: see [GW-R3](bug-gw-r3.md).

**Test.** `SleeperInATrimmedPartitionTest#aProducerThatHasSleptCarriesOn`, on real processes. It is the first case with shorter-lived IDs and requests made by hand, as that took 12 minutes.

**Cost.** One more question to a quorum before such a batch.

**Second reading.** By reading only, together with GW-R3: every path that sends under an uncertain run in the second half of its ID's life notes that first, and the run ends only before a batch that is not so noted. The rewritten test passed again on real processes.

It failed for an app that may not read the topic: see [NEW-KAFKA-9](bug-new-kafka-9.md).
