# NEW-KAFKA-40: a recovery that lost only the marks let a kafkajs retry into another partition

**How it showed.** A second developer of the gateway showed it on real processes in two groups, while attacking the fix of [NEW-KAFKA-24](bug-new-kafka-24.md). The group with `MEMBER.brief-registers` went back to its backups, and the other kept the claim and a record without a key.
The next gateway logged that record's retry in another partition.

**Cause.** The [marks](bug-new-kafka-20.md) had moved to a topic of their own, and a gateway looked only for recoveries of its claim's group.

**Fix.** The claim notes the last recovery of the marks' group too. A gateway that inherits the marks across a later one fails earlier producers' batches that could have moved, until 15 minutes after it took over.

**Test.** `LostRunsTest#aRetryIsNotTakenInAnotherPartitionIfItsMarkIsLost`, which fails without the fix.

**Cost.** Such kafkajs producers must be restarted, even if nothing was lost. The claim has one more note.
