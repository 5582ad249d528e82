# CONN-1405: after a recovery, Python's idempotent producers failed every record without a key

**Found by** a model that tested the gateway and had not written it, on 4b8dffdf1.

**How it showed.** After a recovery that lost nothing, all such records of kafka-python and aiokafka got `UNKNOWN_SERVER_ERROR` in a topic of two partitions.

**Cause.** They give no name, so they were treated like kafkajs, whose earlier try may be in another partition.

**Fix.** A batch whose client ID begins as theirs does by default is searched for like Java's, in its own partition and with its timestamps. With another client ID, [NEW-KAFKA-50](bug-new-kafka-50.md) still applies.

**Test.** `RecoveredTopicTest#soDoesOneOfPythonsLibraries` fails without the fix, and the tester's script now passes.
