# NEW-KAFKA-22: a kafkajs group whose offset had expired crashed at every start

**How it showed.** A tester of the clients found it, on real processes and with no fault. A group had been away for longer than the retention. Its consumer stopped with `INVALID_REQUEST`, and `resetOffsets` never returned.

**Cause.** kafkajs resets a group by committing -2 for the start or -1 for the end, and does so by itself at `OFFSET_OUT_OF_RANGE`. The gateway took no negative offset.

**Fix.** It looks the start or the end up, and stores that offset. So a native reader of the group's name can go on from it too. Kafka would store the number itself, and leave the choice to the next consumer.

**Test.** `ResetByCommitTest`, with kafkajs. It fails without the fix.

**Cost.** Such a commit takes one more round trip.
