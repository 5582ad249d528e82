# NEW-CLIENT-39: a reader's first save undid a Kafka commit

**How it showed.** A tester of the clients found it on real processes, with no fault. A native reader resumed at offset 5, the Kafka consumer group of that name committed 25, and the reader saved 6. The save succeeded, and the group went on at 6.

**Cause.** A gateway fences a reader by taking its register over, which stops only one that has saved. A first save takes the register, whatever has happened since `resume`.

**Fix.** `resume` remembers what the group had committed. If that has changed when the first save takes the register, the save fails with `FENCED`, as a later one would have.
To take the register in `resume` was the other way. Reading would then have needed a write.

**Second reading.** A tester of the library saw that resuming another topic made it forget that. It is now remembered for each topic, which `alsoIfItResumesAnotherTopicAfterTheCommit` shows.
A tester of the gateway found that a commit which cleared every partition was taken for an expired row, and fenced nobody. That is [NEW-KAFKA-45](bug-new-kafka-45.md), which `andIfTheCommitClearsEveryPartition` shows too.

**Test.** `SavedPositionsTest#aKafkaCommitFencesAReaderThatHasResumedAndHasYetToSave`, which failed before the fix.

**Cost.** None. Between two native readers the first save still takes the positions over, which is how a restarted one replaces the other.
