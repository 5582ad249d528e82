# NEW-KAFKA-60: a kafkajs retry can still run out of tries if other sends come in between

This bug is open. It is what is left of [NEW-KAFKA-29](bug-new-kafka-29.md), and the author of that fix found it by reading.

**How it shows.** Records have no key, the topic has over five partitions, and an answer is lost. If the producer's other sends come between the tries, they take the turn that was meant for the retry.
It then comes round only by chance, and may fail. So does each later send that is dealt to its partition, until the producer is restarted. Nothing is lost or doubled.
The list is not turned at all for a connection that also sends keys to that topic, for a partitioner that ignores the list, or for a send so wide that the search would take over a million steps.

**What was weighed.** Nothing was built. To list one partition alone as having a leader would bring every record there, under the number that the retry needs, and would stop records with a key.
With `retry.retries` well above the number of partitions the retry comes round.

**Test.** `MovedRetriesTest#andTheyDoSoInFewerTriesThanATurnTakes`, which is marked as expected to fail.

**Why it stays open.** [No gateway can tell the two cases apart](../what-kafkajs-does-not-say.md).
