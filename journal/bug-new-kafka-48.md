# NEW-KAFKA-48: a kafkajs app that names its partitions cannot send a value to a second one after a pause

This bug is open. A tester of the gateway found it on real processes, in the fix of [NEW-KAFKA-20](bug-new-kafka-20.md). That stays, because it replaced a double.

**How it shows.** With no fault, a record without a key was acknowledged in partition 0. The same value, sent to partition 1 after 30 s, failed with `NOT_ENOUGH_REPLICAS`, and more retries did not help.
An answer that takes over a second does it too. Nothing is lost or doubled, and records with a key are spared.

**Cause.** After such a pause the first answer may have been lost, so its mark stays. A request does not say who chose its partition, so the second looks like a retry that was dealt anew. A named partition never comes round.

**What was weighed.** Nothing was built. To take a request that comes to one other partition several times in a row was part of the first fix, and was taken out since a retry can do so too.
To take one that comes minutes later on the same connection would double the record of a client with a longer timeout or back-off.

**Test.** `MovedRetriesTest#anAppMaySendTheSameRecordToAnotherPartitionOfItsChoiceAfterAPause`, which is marked as expected to fail.
