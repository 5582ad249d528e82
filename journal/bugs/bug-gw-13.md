# GW-13: after a gateway's restart, two live consumers of a group owned one partition

**How it showed.** The first consumer to come back got all partitions after 300 ms, while the other read on until its next heartbeat. 192 records were handed to both.

**Cause.** Only the running gateway knew who was in a group.

**Fix.** The claim carries a `ConsumerTrace` of each consumer, which is certified before the consumer is given partitions. The next gateway begins no generation of a group until each of those has joined again, left or timed out.
Until then such a consumer is told of a rebalance, and may commit what it has read. Holding every group back for a session timeout was not taken: it costs 45 s at each restart, and does not stop a newcomer that comes first.

**Tests.** `GroupOwnershipTest`, on real processes, and `AwaitedConsumersTest`.

**Cost.** A change of a group's members takes a write of the claim, and each write has 32 more bytes for each consumer. Only 8,192 of an app's consumers are listed. A consumer that dies with the gateway holds its group up for its session timeout.

**Second reading.** By reading: the note is compared at each tick and written only after a change, it takes no further ID, and the largest write fits the register. A group that awaited its consumers took a commit from outside: see [NEW-KAFKA-4](bug-new-kafka-4.md).

**Without the fix.** With the reading of the earlier gateway's consumers taken out, `GroupOwnershipTest` failed: 450 records were handed to both.
