# NEW-KAFKA-50: after a recovery, a running kafkajs producer can fail for 15 minutes

This bug is open. It is what is left of [NEW-KAFKA-46](bug-new-kafka-46.md), and a developer of the gateway found it while fixing that. The fixes of [NEW-KAFKA-24](bug-new-kafka-24.md) and [NEW-KAFKA-44](bug-new-kafka-44.md) cause it.
They stay, because they replaced doubles, while here nothing is lost or doubled, and the error says what to do.

**How it shows.** After a recovery, even one that lost nothing, an idempotent kafkajs producer's sends fail with `UNKNOWN_SERVER_ERROR` for 15 minutes, unless it is restarted. If its gateway was restarted or replaced across the recovery, all do.
If the gateway lived through it, those do that need a new run, and those with records without a key for a topic of several partitions.
Since the fix of [NEW-KAFKA-51](bug-new-kafka-51.md), the last can also come long after the recovery, once for each app. It takes an outage of over 4 s in the 15 minutes before the gateway first uses the marks.
A tester of the gateway saw that on real processes, with a pause of 6 s and an app that was made after the recovery.

**Cause.** Other clients have at most five batches unsettled, and show by their epochs which is the oldest. kafkajs keeps its epoch, gives each send the numbers of the one that failed before it, and lets any number of sends wait to be tried again.
So any batch could be the one that is logged under a lost run.

**What was weighed.** To end the doubt after kafkajs's longest default pause would double a retry of an app that has set a longer one, or that was frozen. To search the partition for the batch needs the right to read, and misses a slice that a liar still holds.
A recovery from before the gateway held its claim cannot have lost a successor, and need not count. But only a write of the claim shows that there has been no other since, so the first use of the marks would have to wait for one.

**What was fixed.** [The search](bug-new-kafka-70.md#the-search) now serves these producers too, and compares their records without the timestamps. That takes 24 bytes more for each record found. They still fail where there is no search, where records without a key may have moved, and once they repeat a record that the search has found.

**Test.** `RecoveredTopicTest#aProducerWithoutANameGoesOnTooAndARetryThatIsStampedAnewIsNotDoubled` shows the fix. What is left has `LostRunsTest#soDoesAProducerThatNeverRaisesItsEpoch`, which is marked as expected to fail.

**Why it stays open.** It has [the cause of NEW-KAFKA-70](bug-new-kafka-70.md#why-the-rest-cannot-cost-only-time).

**An attempt.** A draft let the search spare a batch whichever group holds its topic. This bug's marked test passed, and so did NEW-KAFKA-70's. One test failed that demands the doubt. No double was seen, but no test that was run lets a member keep a slice of a lost run and log it after the search, and nothing in another group prevents that. The draft was dropped.
