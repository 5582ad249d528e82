# CONN-1601: a Streams join of encrypted topics misses most matches (open)

**Found by** a model that tested Kafka's clients on real processes and had not written the gateway or the library.

**How it showed.** The library published the same 100 keys to two encrypted topics of six partitions. A Streams job joined them, and 85 and 80 payments in two runs found no account. Nothing failed or warned. A Kafka producer put 86 and 87 of those keys into another partition than the library had. With plain topics all matched.

**Cause.** The library places a key by a hash whose secret belongs to the topic. Streams checks only that the counts of partitions agree, and Kafka's producers and its own repartition topics use murmur2.

**Two attempts that failed.** Each was run with the tester's script on four members.

| The library's hash | Payments without their account | Keys in two partitions | What it gives away |
|---|---|---|---|
| Kafka's | 0 of 100 | 0 of 100 | Every member can work out the partition of a guessed key. Where keys are few, such as banks or currencies, that shows each message's key. |
| One secret for all of an owner's topics | 0 of 100 | 89 of 100 | A reader of any one of them can do the same in all the others. Joins with a plain topic, a rival's or a Kafka producer's still go wrong. |

Both trade the wrong answer for a leak of what an encrypted topic promises to hide, in programs that join nothing. `EncryptedTopicTest#aRivalCannotWorkOutWhichPartitionAGuessedKeyGoesTo` fails under either. No test had guarded that before.

**What is left to try.** Kafka's clients choose the partition themselves, so no hash can both agree with them and be secret.

- The gateway and the library could number an encrypted topic's partitions by a secret permutation, and place keys by Kafka's hash. That touches every offset, position, receipt and growth.
- The gateway could stop such a job aloud. Streams' assignment shows which topics a task reads together, but not whether it joins or only merges them, so jobs that are right today would stop too.

**The remedy was run.** With `repartition()` on both inputs of the tester's job, all 100 payments found their account.

**Marked test.** `EncryptedTopicTest#aKeyHasThePartitionThatAJoinExpects`.
