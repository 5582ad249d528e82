# GW-901: kafkajs could not repeat a record in any topic that had ever grown

**Found.** A model that tested the fix of [NEW-KAFKA-94](bug-new-kafka-94.md) and had not written it found it. After a gateway's restart, a record that equalled the last one and named another partition was refused at every try, although no answer had been lost.

**Cause.** That fix refused moved records without end in every topic that had grown, however long ago.

**Fix.** A mark stores how many partitions the client had been told of. The refusals have no end only if there are more by now.

**Cost.** A record that is repeated just across a growth and a closed connection still fails, which is [NEW-KAFKA-93](bug-new-kafka-93.md). A client that has its count from another connection is taken to know the true one. If that is from before a growth, its retry is taken at the fourth try, which is [NEW-KAFKA-91](bug-new-kafka-91.md).

**Test.** `KafkajsRetryTest#afterAnEarlierGrowthOneThatNamesAnotherPartitionIsStillTakenAtItsFourthTry`.
