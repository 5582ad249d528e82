# NEW-KAFKA-24: a retry was logged twice if a recovery had lost its run, and its gateway had died

**How it showed.** A developer of the gateway found it with [NEW-KAFKA-23](bug-new-kafka-23.md), on real processes in two groups. A recovery lost the last writes of a gateway's claim, and the other group kept a batch that was sent under them.
The gateway died before it had seen the recovery. The next one logged the batch's retry again.

**Cause.** Nothing that was left said under which ID and numbers the batch had been sent.

**Fix.** The claim notes the last recovery that a holder has seen, and a holder learns of one from its next write. One that takes over across a later recovery fails all batches of the producers whose IDs other gateways gave out,
for as long as a retry is recognised. The error says that the outcome is unknown. Its successors hold to that. A loss need not be recorded, so this follows every such recovery.

Searching the partition for the batch was weighed. That needs the right to read, and misses a slice that a member still holds.

**What followed.** [NEW-KAFKA-40](bug-new-kafka-40.md) and [NEW-KAFKA-41](bug-new-kafka-41.md) mend this fix. [NEW-KAFKA-44](bug-new-kafka-44.md) was left of the bug. [NEW-KAFKA-46](bug-new-kafka-46.md) has lowered the cost below for all clients [but kafkajs](bug-new-kafka-50.md).

**Test.** `LostRunsTest#ifItHasDiedItsSuccessorsFailItsProducersAndServeNewOnes`. Without the fix the log held the record twice.

**Cost.** If a gateway is replaced across a recovery of its claim's group, even one that lost nothing, running idempotent producers get `UNKNOWN_SERVER_ERROR` for 15 minutes, unless they are restarted. The claim has one more note.
