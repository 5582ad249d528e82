# NEW-KAFKA-73: a heartbeat turns the list of partitions, and an app's own partitioner then misplaces a key

This bug is fixed ([kafkajs-without-guesses](../kafkajs-without-guesses.md)). The page describes it as it stood while it was open. A tester of the gateway found it on real processes, in the fix of [NEW-KAFKA-30](bug-new-kafka-30.md). That stays, because it replaced a double with kafkajs's own partitioners. Here nothing is lost or doubled.

**How it shows.** With no fault, a kafkajs producer sent the same record without a key three times, 1.5 s apart, and then its first with a key. Its partitioner takes the entry of the list that the key picks, and so sent it to partition 1 and not to 5.
The key moves back when the client next asks for the list, within 5 minutes. kafkajs's own partitioners pick a key's partition by number, and are safe.

**Cause.** The gateway [turns the list](bug-new-kafka-29.md) unless the connection has sent a key to that topic, and cannot know of keys to come. That used to take a lost answer, and now a repeat is enough.

**What was tried.** A gateway was built that refuses a key while the list is turned, so that the client asks for the straight one. With kafkajs on real processes, the tester's case then passed.
But the refusal also hits the default partitioner. Six sends of one key that were begun together were logged in the order 2, 3, 5, 4, 0, 1. With a gateway from before both changes only the last two changed places, as kafkajs itself does not keep such sends strictly in order. Each was run once.
That harms more apps than it helps, so it was taken out.

A second gateway spared the keys that were where kafkajs's default or legacy partitioner puts them. It mended the tester's case, though not for the 2 keys in n that a turn moves to such a place by chance.
But a tester of the gateway showed that it reordered the sends of apps that name their partitions or pick them by number. Of 30 sends of one key, begun 20 ms apart after a heartbeat, the first five in the log were 0, 15, 1, 16 and 17.
That happened in five runs of five, and in none of five without the change. Those apps follow the guide, so it was taken out too.

Two more ways were weighed against kafkajs's source. It asks for the list only after an error or 5 minutes, so a turn cannot end with the answer that acknowledges the send, and to refuse each repeat a second time would only shorten it.
To steer by listing partitions without a leader, in their true order, would hold up every key that belongs to one of those.

**Test.** `MovedRetriesTest#norDoesAnEarlierTurnMoveItsFirstKey`, which is marked as expected to fail.

**How it ended.** A repeat no longer turns the list. After a lost answer has, `TurnedLists` refuses keys until the client has the true list again. The tests are `MovedRetriesTest#aHeartbeatMovesNoKey` and `#norDoesAListThatWasTurnedForARetry`.
