# NEW-KAFKA-48: a kafkajs app that names its partitions cannot send a value to a second one after a pause

This bug is fixed ([kafkajs-without-guesses](../kafkajs-without-guesses.md)). The page describes it as it stood while it was open. A tester of the gateway found it on real processes, in the fix of [NEW-KAFKA-20](bug-new-kafka-20.md). That stays, because it replaced a double.

**How it shows.** With no fault, a record without a key was acknowledged in partition 0. The same value, sent to partition 1 after 30 s, failed with `NOT_ENOUGH_REPLICAS`, and more retries did not help.
An answer that takes over a second does it too. Nothing is lost or doubled, and records with a key are spared.

**Cause.** After such a pause the first answer may have been lost, so its mark stays. A request does not say who chose its partition, so the second looks like a retry that was dealt anew. A named partition never comes round.

**What was tried.** A gateway was built that refuses such a record once, [turns the list of partitions](bug-new-kafka-29.md), and takes the record if it comes to the same partition again. With kafkajs on real processes, the tester's case then passed.
But a producer whose own partitioner goes by the clock had one answer held up for 30 s, and its record was logged in two partitions. So that was taken out.

**Why no fix is possible without that double.** Both producers send the same bytes at the same times, and stay where they are whatever the gateway answers. Only the next number of the first partition differs, and neither sends anything there.
So the gateway must log both or refuse both. A failed send is the lesser harm.

**Test.** `MovedRetriesTest#anAppMaySendTheSameRecordToAnotherPartitionOfItsChoiceAfterAPause`, which is marked as expected to fail.

**How it ended.** Neither a pause nor an answer within nine tenths of its timeout keeps a mark any more. The test passes, and now demands the first try.
