# NEW-KAFKA-72: a kafkajs send fails if an equal record had a timestamp 27 s older

This bug is fixed ([kafkajs-without-guesses](../kafkajs-without-guesses.md)). The page describes it as it stood while it was open. A tester of the gateway found it on real processes, in the fix of [NEW-KAFKA-30](bug-new-kafka-30.md). That stays, because it replaced a double. Here nothing is lost or doubled.

**How it shows.** With no fault, an app sends two equal records without a key in a row, which it has stamped 30 s ago and now. If it also uses keys in that topic, or names the partitions, the second is refused until kafkajs gives up.

**Cause.** The gateway sees the same when a request was held up for 30 s, and its client has given up and tries again. So the first record's mark stays, as in [NEW-KAFKA-48](bug-new-kafka-48.md), and such a producer cannot be led back to its partition.

**What was tried.** A gateway was built that reads the pause from the timestamps only to decide whether to ask once. The tester's cases then passed on real processes. But the retry of a request that was held up was logged twice if the producer uses keys,
as `MovedRetriesTest#alsoIfThatClientUsesKeys` shows. So that was taken out.

**Test.** `MovedRetriesTest#suchAClientMaySendEqualRecordsWhoseOwnTimestampsAreFarApart`, which is marked as expected to fail.

**How it ended.** No pause is read from timestamps any more. The test is now `MovedRetriesTest#anAppMaySendEqualRecordsWhoseOwnTimestampsAreFarApart`.
