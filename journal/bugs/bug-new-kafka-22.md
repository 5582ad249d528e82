# NEW-KAFKA-22: a kafkajs group whose offset had expired crashed at every start

**How it showed.** A tester of the clients found it, on real processes and with no fault. A group had been away for longer than the retention. Its consumer stopped with `INVALID_REQUEST`, and `resetOffsets` never returned.

**Cause.** kafkajs resets a group by committing -2 for the start or -1, and does so by itself at `OFFSET_OUT_OF_RANGE`. The gateway took no negative offset.

**Fix.** For -2 it looks the start up, and stores that offset, so a native reader of the group's name can go on from it too. -1 clears the partition's offset, and the next consumer goes by its own policy, as with Kafka.

**A bug of the first fix.** It stored -1 as the end. The same tester showed that a group whose offsets were copied then skipped the records of a partition that had had none.

**Test.** `ResetByCommitTest`, with kafkajs. It fails without the fix.

**Cost.** A commit of the start takes one more round trip.
