# NEW-KAFKA-73: a heartbeat turns the list of partitions, and an app's own partitioner then misplaces a key

This bug is open, and was narrowed. A tester of the gateway found it on real processes, in the fix of [NEW-KAFKA-30](bug-new-kafka-30.md). That stays, because it replaced a double with kafkajs's own partitioners. Here nothing is lost or doubled.

**How it showed.** With no fault, a kafkajs producer sent the same record without a key three times, 1.5 s apart, and then its first with a key. Its partitioner takes the entry of the list that the key picks, and so sent it to partition 1 and not to 5.
The key moved back when the client next asked for the list, within 5 minutes. kafkajs's own partitioners pick a key's partition by number, and are safe.

**Cause.** The gateway [turns the list](bug-new-kafka-29.md) unless the connection has sent a key to that topic, and cannot know of keys to come. That used to take a lost answer, and now a repeat is enough.

**What was fixed.** After a turn, a request is refused once if it has a key that is not where either of kafkajs's own partitioners would put it. The client then asks for the straight list, and places the key again.
Sends that were placed before that wait in line, so each of them is refused once too, until a refused record has come back. `StockPartitioners` agreed with kafkajs 2.2.4 on 20,000 random keys.

**What is left.** A turn can move a key to just the partition that one of those two would pick, which with n partitions happens to about 2 keys in n. Such a key is taken until any other key, or the passing of 5 minutes, has made the client ask again.
A client that reconnects without asking for the list keeps a turn of which the new connection knows nothing.

**What else was tried.** To refuse every key was built and taken out, because it also hits the default partitioner: six sends of one key that were begun together were logged in the order 2, 3, 5, 4, 0, 1.
Two more ways were weighed against kafkajs's source. It asks for the list only after an error or 5 minutes, so a turn cannot end with the answer that acknowledges the send; to refuse each repeat a second time would only shorten it.
To steer by listing partitions without a leader, in their true order, would fail every key that belongs to one of those.

**Tests.** `KafkajsRetryTest#aPartitionerThatPicksByPositionKeepsItsKeyInPlaceAfterAHeartbeat`, with kafkajs, and in `MovedRetriesTest` `anEarlierTurnDoesNotMoveAKeyThatKafkajsWouldPutElsewhere` and `norOneThatWasPlacedBeforeTheClientHadTheStraightList` fail without the fix.
`norDoesAnEarlierTurnMoveItsFirstKey` has a key of the kind that is left, and is still marked as expected to fail.

**Cost.** None for keys that kafkajs's own partitioners place. An app that places keys in any other way, or names their partitions, takes one more try for its first keys after a turn, once for each connection and topic. Such sends that it has begun together can change places.
