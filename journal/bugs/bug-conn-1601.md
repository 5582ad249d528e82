# CONN-1601: a Streams join of encrypted topics misses most matches

**Found by** a model that tested Kafka's clients on real processes and had not written the gateway or the library.

**How it showed.** The library published the same 100 keys to two encrypted topics of six partitions. A Streams job joined them, and 85 and 80 payments in two runs found no account. Nothing failed or warned. A Kafka producer put 86 and 87 of those keys into another partition than the library had. With plain topics all matched.

**Cause.** The library places a key by a hash whose secret belongs to the topic. Streams checks only that the counts of partitions agree, and Kafka's producers and its own repartition topics use murmur2.

**Two attempts that failed.** Each was run with the tester's script on four members.

| The library's hash | Payments without their account | Keys in two partitions | What it gives away |
|---|---|---|---|
| Kafka's | 0 of 100 | 0 of 100 | Every member can work out the partition of a guessed key. Where keys are few, such as banks or currencies, that shows each message's key. |
| One secret for all of an owner's topics | 0 of 100 | 89 of 100 | A reader of any one of them can do the same in all the others. Joins with a plain topic, a rival's or a Kafka producer's still go wrong. |

Both trade the wrong answer for a leak of what an encrypted topic promises to hide, in programs that join nothing. `EncryptedTopicTest#aRivalCannotWorkOutWhichPartitionAGuessedKeyGoesTo` fails under either. No test had guarded that before.

**The fix.** Kafka's clients choose the partition themselves, so no hash can both agree with them and be secret. But the numbers of the partitions can be secret. Everybody now places a key by Kafka's hash, and a topic that is created at level 4 stores Kafka's partition `p` at a secret place.
Each placement is shuffled by itself, so a growth moves none. We had feared that this touches every offset, position and receipt. It touches none, because only the gateway's clients see Kafka's numbers.

| Keys of 100, in 12 partitions | Before | After |
|---|---|---|
| The library's that meet those of a plain topic | 6 | 100 |
| A Kafka producer's that lie where a rival would guess | 100 | 19, and 11 with the prototype |

These are single runs. In the second row, a partition that the shuffle happens to leave in place counts about 8 keys. That row is a leak that nobody had listed: the public hash of a Kafka producer showed where a guessed key lay.

**Where the gateway translates.** A [prototype](../a-table-of-jumps-at-the-edge.patch) rewrote requests and answers at the connection's edge. That has four faults.

- A request that is relayed to another gateway is translated twice.
- If the edge cannot find a topic or its key, and the handler then can, a batch is logged in the wrong partition.
- One topic without a key fails or holds up a whole request.
- Assignments are opaque there, and the coordinator compares them with the partitions of requests.

So requests and assignments keep Kafka's numbers, and `KafkaPartitions` translates where a handler checks the partition anyway. Positions are stored under the exchange's numbers, which native readers and `tally lag` share.
A batch must be taken under its partition in the order of arrival. If the order cannot be had then, the batch is refused under a number that no topic has, and the connection ends, so that nothing overtakes its retry.

**Topics from before level 4** keep the library's old hash, or a key would move. The gateway cannot tell whether an app joins, so it refuses such a topic aloud if it has several partitions, until its operator lists it.
To stop only Streams jobs was weighed: an assignment shows which topics a task reads together, but not whether it joins them.

**Cost.** Kafka's numbers differ from the exchange's. A rival can tell which guessed keys share a partition, and into which growth a key falls. A gateway without the key can no longer look up such a topic's offsets.

**Tests.** `SecretOrderTest`, `TopicWithoutAKeyTest#batchesKeepTheirOrderAndConsumersWaitIfTheTopicHasSeveralPartitions` and `LevelThreeSamplesTest#aGatewayServesAnEncryptedTopicOfSeveralPartitionsOnlyIfItsOperatorListsIt`. No real Streams job was run with the fix.
