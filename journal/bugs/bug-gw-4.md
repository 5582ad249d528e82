# GW-4: librdkafka never returned to a gateway that it had left

**How it showed.** An app failed over from one gateway to a second and later back. kcat, which listed both, logged nothing more.

**Cause.** Every gateway called itself broker 0. librdkafka turned its entry for the first address into broker 0, and overwrote that address at the failover.

**Fix.** The broker's ID follows from the advertised host and port. Two ports on one host always differ. Two hosts with the same port share an ID with a chance of one in 500 million.

**Test.** `FailBackTest`, with kcat and the Java client on real processes.

**Cost.** It caused [NEW-KAFKA-61](bug-new-kafka-61.md), so clients that give no name now see one ID again.

**Second reading.** librdkafka and kafkajs, with producers and groups, [followed a gateway back and forth between two addresses](../checks/kafka-clients-through-faults.md). Nothing was found in the fix.
