# NEW-KAFKA-91: a kafkajs record with a key was doubled if the app's partitioner did not go by the key

This is no longer listed as a bug, as the end of this page explains.

It was once closed without a fix, since Kafka's own broker does the same ([kafkajs-without-guesses](../kafkajs-without-guesses.md)). The page describes it as it stood while it was open. A tester of the gateway found it on real processes.

**How it showed.** An idempotent kafkajs producer had a partitioner of its own that dealt all records out in turn. The connection closed in place of an answer, and a record with a key was logged in two partitions.

**Cause.** kafkajs asks the partitioner again at each try. The fix of [NEW-KAFKA-20](bug-new-kafka-20.md) took for granted that a key fixes the partition.

**What was fixed.** `MovedKeys` remembers where a request's records with keys went. It forgets that at the connection's next request, unless the answer asked for a retry or was overtaken.
Until then the same records are refused in other partitions, so the retry comes round to the first, where its numbers tell.

A request does not say who chose its partition, and one that the app has named never comes round. So records that come to the same other partitions a fourth time are taken.
For the same reason neither a pause nor a slow answer counts as a loss, or such apps would meet [NEW-KAFKA-48](bug-new-kafka-48.md).

**What is left.** The double still comes in three cases.

- The client gives up unnoticed on an answer, or its first try arrives after the retry. The gateway then sees an app that sends one record to two partitions.
- The retry comes to one other partition four times. A partitioner that goes by the clock or the load can do so, and one that draws at random or has several sends under way does so by chance.
- The retry comes to a new gateway. To store a mark was weighed, and not built. A first try can land by chance where its key belongs, so every request with a key would need one, and a second round trip.

**Tests.** `MovedRetriesTest#recordsWithAKeyWhoseAnswerIsLostAreLoggedOnce` and `#alsoIfAnEqualRecordWithThatKeyFailsInTheirPlace` fail without the fix. `#alsoIfTheirAnswerIsHeldUpOnItsWay` is marked as expected to fail.
The tester's case was run again with kafkajs on real processes.

**Cost.** The gateway hashes kafkajs's records with keys once more. A partitioner that goes by the key is never refused.
An app that connects anew, and sends its last request's records to another partition, waits about 2 s and needs three retries. If it deals them out in turn or at random, its send can fail: [NEW-KAFKA-93](bug-new-kafka-93.md).
So can a true retry that runs out of tries before it comes round, as in [NEW-KAFKA-60](bug-new-kafka-60.md).

**How it ended.** The tests of [NEW-KAFKA-30](bug-new-kafka-30.md) run with keys too.

Since the fix of [NEW-KAFKA-94](bug-new-kafka-94.md) a new gateway knows where the records went, which ends the third case.

**Why it has no fix.** [No gateway can tell the two cases apart](../what-kafkajs-does-not-say.md).

**How it left the list.** [A second check](../outside-the-promises.md) found that the client brings it about, and that Kafka's own broker does the same. It is now in [the gateway's guide](../../docs/reference/gateway.md#what-kafkas-clients-bring-about-themselves). `MovedRetriesTest#aRetryThatKafkajsMovesAfterGivingUpUnnoticedIsLoggedOnceInEachOfItsPartitions` has taken the marked test's place.
