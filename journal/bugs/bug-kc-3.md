# KC-3: two kinds of reader of one name each processed every message, with no error

**Who found it.** A model that listed the known bugs, by reading.

**How it showed.** A lone reader, a shared group and Kafka consumers could all run under one name.

**Cause.** They shared positions, and a shared group took any other write for a peer's.

**Fix.** A native reader now [replaces only its own position](../one-way-to-resume.md). Whichever saves second in a partition gets `FENCED` until it resumes again, and a group subscriber leaves.

**What remains.** Both get the messages up to that first save, as at any takeover. `GroupSubscriberTest#aLoneReaderAndASharedGroupOfOneNameDoNotBothGetAMessage` shows that.

It cannot be closed for a lone reader. P5 lets one read on from a single member, so one that is cut off from a quorum cannot hear of a newcomer, and looks dead to it. Either the newcomer starts and both read, or nobody may ever follow a lone reader that has died.

**A shared group and Kafka's members** now keep out of each other's way, by a `RollCall`. The gateway gives a member no offsets while a shared group of that name renews its leases in the topic. A subscriber that joins a name which the gateway has met asks through a register, and fails with `FENCED` if the gateway answers that its consumers read the topic.
A mark in the table would have outlived a dead gateway, and a beat would have cost every app a write every few seconds.
This cannot be whole either. A Kafka consumer goes on fetching while its gateway has no quorum, as P5 allows, and that gateway cannot answer. Two that begin within the same round trip can also miss each other. The fence of the saves remains for both cases.

**Tests.** `GroupSubscriberTest#aLoneReaderAndASharedGroupOfOneNameDoNotBothGoOn`, `FencedReaderTest#aResetStopsASubscriberThatSharesTheTopic`, and `#aSharedGroupAndKafkasConsumersOfOneNameTakeTurns`.

**Cost.** A gateway with consumers asks a quorum one more question every 2 s. Under a name that Kafka's consumers have used, a subscriber takes two writes and up to 6 s longer to join, and its app one more publisher ID.
