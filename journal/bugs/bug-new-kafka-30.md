# NEW-KAFKA-30: a kafkajs record without a key is doubled if the client gives up on an answer unnoticed

This is no longer listed as a bug, as the end of this page explains.

It was once closed without a fix, since Kafka's own broker does the same ([kafkajs-without-guesses](../kafkajs-without-guesses.md)). The page describes it as it stood while it was open. It is what is left of [NEW-KAFKA-20](bug-new-kafka-20.md), and the author of that fix found it by reading.

**How it shows.** The gateway answers promptly, the connection stays open, and the client gives up all the same. That took a `requestTimeout` well below the send's `timeout`, a request that arrives just as the client gives up,
or records that the app has been repeating on purpose. The retry goes to another partition, and is logged there too.

**Cause.** The gateway sees just what it sees when an app sends the same record twice: the same bytes, the next partition and its next number.

**What was fixed.** It need not log both or refuse both, as this page once said: it can ask. If the same records come in the very next turn, over a second later, it refuses them once and [leads the client](bug-new-kafka-29.md) to the earlier request's partitions.
There the sequence numbers tell a retry from a repeat. A client that has heard the refusal and does not come is taken where it is, so no send fails for being asked. The pause is also read from the records' timestamps, which shows a request that was itself held up.

**What is left.** The double still comes if another send lies between the try and its retry, if the list of partitions cannot be turned ([NEW-KAFKA-60](bug-new-kafka-60.md)), or if the client tries again within a second.
Other sends take the turn that is meant for the retry, so each record that an app had lately sent anywhere would have to be refused until it came round by chance. With no fault, that would fail apps that send few different values.
For a partitioner of the app's own [no fix is possible](bug-new-kafka-48.md) but to fail every app that sends one value to two partitions. Records with a key are affected only by such a partitioner: [NEW-KAFKA-91](bug-new-kafka-91.md).

**Tests.** In `MovedRetriesTest`, `aClientThatGivesUpEarlyOnAnAnswerThatIsHeldUpIsLoggedOnce`, `aRequestThatArrivesJustAsItsClientGivesUpIsLoggedOnce` and `soIsARecordThatTheAppHasBeenRepeating` fail without the fix.
`soIsOneThatSendsSomethingElseBeforeItsRetry` is marked as expected to fail. The first and third cases were also run with kafkajs on real processes.

**Cost.** With no fault, a record without a key that is sent twice in a row, over a second apart, takes one more try: about 0.3 s, and an error in kafkajs's log. So a heartbeat stays in one partition.
A send that the app has begun meanwhile can overtake it, as kafkajs itself lets sends do that are not awaited. An app's own timestamps that are 27 s apart, and within a minute of the present, count as a pause, and so can fail a send: [NEW-KAFKA-72](bug-new-kafka-72.md).

**What followed.** The fix also caused [NEW-KAFKA-71](bug-new-kafka-71.md), which is fixed, and [NEW-KAFKA-73](bug-new-kafka-73.md), which is open.

**How it ended.** The rules from pauses were deleted, so the double now follows every answer that is given up unnoticed. The producer goes on afterwards. `MovedRetriesTest#aRetryThatMovesAfterAnUnnoticedLossIsLoggedAgainAndNoLaterRecordIsLost` and `#oneThatStaysInItsPartitionIsLoggedOnce` hold what is promised.

**Why it has no fix.** [No gateway can tell the two cases apart](../what-kafkajs-does-not-say.md).

**A topic of one partition** had no marks for such records, so any lost answer doubled them if it grew before the retry. kafkajs's requests now have a mark there too, for a second round trip. `UnnamedLibrary` knows kafkajs by its version of the request and by a field that it fills with 0, so Python's clients do not pay.
One record is then led back. Several are never again dealt to one partition, so their send fails aloud. `KafkajsThroughFaultsTest#withoutItRecordsWithoutAKeyAreNotDoubledWhenATopicOfOnePartitionGrows` runs the real kafkajs, and shows a double in both stories without the fix.

**How it left the list.** [A second check](../outside-the-promises.md) found that the client brings it about, and that Kafka's own broker does the same. It is now in [the gateway's guide](../../docs/reference/gateway.md#what-kafkas-clients-bring-about-themselves). `MovedRetriesTest#aRetryThatKafkajsMovesAfterGivingUpUnnoticedIsLoggedOnceInEachOfItsPartitions` has taken the marked test's place.
