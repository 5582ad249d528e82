# NEW-KAFKA-92: a kafkajs try that arrived after its retry was logged too

This counts as open again, since it breaks a promise whatever Kafka does. It has a marked test and a [known issue](../../docs/known-issues.md).

It was once closed without a fix, since Kafka's own broker does the same ([kafkajs-without-guesses](../kafkajs-without-guesses.md)). The page describes it as it stood while it was open. A tester of the gateway found it on real processes.

**How it showed.** A proxy closed the connection of an idempotent kafkajs producer on its defaults, and passed its last request on 2 s later. The record had no key.
By then its retry had been acknowledged in another partition, and the app had sent one more record. The late try was logged too.

**Cause.** The [marks](bug-new-kafka-20.md) took for granted that a first try arrives before its retry. Here the retry set the mark, the next send removed it, and the first try found none.

**What was fixed.** `LateRequests` notes each producer's latest request with records that can move. A connection falls under suspicion if that came on another one since this was last in use.
For a connection's first request only the timestamps can show that. Such a request is taken only where a mark says, and it removes no mark.

kafkajs can have two connections and go back to the older, so the suspicion ends when the client next asks for the partitions there, as kafkajs does after a refusal. For other clients it ends after a second.

**What is left.** A late try is still logged if it is its connection's first request and has the app's own timestamps, or if it follows another late try by over a second.
To refuse the first would hold up every such producer that connects anew, and to refuse the second could lock out a client that asks for partitions elsewhere.

**Tests.** `KafkajsRetryTest#aFirstTryThatArrivesAfterItsRetryIsNotLogged`, and in `MovedRetriesTest` `triesThatArriveAfterTheirRetryAreNotLogged`, `norIsOneWhoseConnectionOpensThatLate` and `aLateTryDoesNotRemoveTheMarkOfItsRetry`, fail without the fix.
`evenIfItsTimestampsDoNotShowThat` is marked as expected to fail. The tester's case was run again with kafkajs on real processes.

**Cost.** A producer that goes back to an older connection takes one more try. So does one that connects anew, and then sends a record which the app has stamped within the last minute, but before its previous one. The gateway keeps about 100 bytes for each of an app's last 28,000 such producers.

**A second fix.** `LateRequests` now keeps the hashes of an app's last 28,000 requests. If one of those comes again as a connection's very first request, it is refused, whatever its timestamps. A further try of it is refused too, however late, unless the client has asked for the partitions or sends it to the same ones again. A late try has no client behind it to do so. That costs a repeated record on a new connection one more try, and Python's clients a second.
`MovedRetriesTest#lateTriesWithTheAppsOwnTimestampsAreNotLoggedBesideTheirMovedRetry` and kafkajs's own story in `KafkajsThroughFaultsTest` show it. Two late tries that went to the same partitions, over a second apart, still passed.

**A third fix.** A model that checked the argument saw that it compared kafkajs with aiokafka. The gateway now [tells those apart](bug-new-kafka-30.md) whatever their client IDs, and refuses kafkajs's repeated records until it has asked for the partitions there. `MovedRetriesTest#norAreTwoThatWentToTheSamePartition` fails without that.
An untested library that looks like kafkajs, and asks on another connection, cannot begin a connection with a repeated record. Its first other record ends that.

What is left is a late question between two late tries, which is marked, and a late try at a gateway that never saw the retry or has forgotten it. That one sees a new producer's first request.

**Why it stays open.** [No gateway can tell the two cases apart](../what-kafkajs-does-not-say.md).
