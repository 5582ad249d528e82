# GW-202: records were acknowledged and never logged

**Found.** A model that tested the gateway and had not written it found it. After a growth and a takeover, librdkafka 1.8.2 had 60 and 377 records acknowledged that the log never took, in two of three runs.

**Cause.** There were two. By [GW-203](bug-gw-203.md) a partition was missing from an answer, and that client then numbers its records from 0 again in the same epoch. The gateway took any used and trimmed number for proof that the batch was a retry, unless the client gave no name.

**Fix.** `SoleBatches` keeps a checksum of each producer's last ten batches in a topic that can trim soon, and notes whether each is the only one that can lie under its numbers. Any other batch under trimmed numbers gets `UNKNOWN_SERVER_ERROR`. librdkafka fails it and goes on in a new epoch. `OUT_OF_ORDER_SEQUENCE_NUMBER` would stop that client for good, and would tell the Java client that the batch is certainly not logged.

A new gateway has no checksums, so it acknowledges no such batch. The first fix still trusted the Java client, which keeps its numbers whatever the metadata says. But any client can give that name, and a name proves nothing about records. Storing a checksum before each send was rejected, since every batch would then wait for a write.

**Cost.** A true retry fails with an unknown outcome if a takeover and a trim both come between its tries. A producer takes about 500 bytes more in each partition that can trim soon.

**Test.** `RetriesAndTakeoversTest.newRecordsUnderTrimmedNumbersAreNotAcknowledgedThoughARetryIs`, `norDoesASuccessorAcknowledgeThem` and `notEvenForAClientThatCallsItselfJavas`.
