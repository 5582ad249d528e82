# NEW-KAFKA-70: after a recovery, some records of running Java producers fail

This bug is open. The check of the promises found it on real processes (`recovery`, seed 99848). The fixes of [NEW-KAFKA-24](bug-new-kafka-24.md) and [NEW-KAFKA-44](bug-new-kafka-44.md) cause it, and it is what [NEW-KAFKA-46](bug-new-kafka-46.md) left.
They stay, because they replaced doubles. Here nothing is lost or doubled, and the producers go on. But the promise is that they notice nothing.

**How it shows.** After an outage of 37 s and a recovery that lost nothing, a gateway that had run throughout failed 418 records of two Java producers with `UNKNOWN_SERVER_ERROR`. One had been busy in every partition, and was willing to wait for ten minutes.
Each of five later restarts of the gateway failed another 100 to 270. librdkafka's producers are treated in the same way, and kafkajs's [fare worse](bug-new-kafka-50.md).

**Cause.** No gateway can tell that a recovery has lost nothing. So for 15 minutes it fails each batch that could be logged under a lost run, which are those of five or six epochs in each partition. The count is not stored, so a restart begins it again.
A gateway that has lived through the recovery does so only where a producer needs a new run. Why the busy producer needed one was not established. Most likely its shared ID had passed to the other.

**What was weighed.** Nothing was built.

- To spare a producer whose run had ended would bring the double back, since a lost successor would have begun a new run for it too.
- To search the partition for the batch needs the right to read, and misses a slice that a liar still holds.
- To store the count would spare only the later restarts, and changes the claim's format.

**Test.** `LostRunsTest#andNoneOfItsRecordsFails`, which is marked as expected to fail. Its gateway is restarted across the recovery. No test shows the busy producer's case.
