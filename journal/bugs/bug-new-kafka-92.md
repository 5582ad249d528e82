# NEW-KAFKA-92: a kafkajs try that arrived after its retry was logged too

This is no longer listed as a bug, as the end of this page explains.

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

**A fourth fix.** A late try still passed at a gateway that had never seen the retry, or had forgotten it. The first idea was to store the hashes of each producer's last few requests, which a few more sends would defeat.
Instead `AskingProducers` marks each kafkajs producer that has had records taken. A gateway that does not remember all of a marked producer's requests treats any of its records as if they had been taken before.
To treat every producer so would need no mark, but would shut out a library that looks like kafkajs and asks on another connection. So a producer is marked only once it has asked where it sends.
`MovedRetriesTest#norAreThoseThatReachTheNextGateway` and `orOneThatHasForgottenTheRetry` fail without that.
It costs a mark for each producer, which is written every five minutes. A producer that connects anew without asking takes one more try at such a gateway.

What is left is a late try behind a late question for the partitions, which is marked. The producer also has no mark if it has been silent for over ten minutes, or if its app has used half of its room for marks.

**Why it has no fix.** [No gateway can tell the two cases apart](../what-kafkajs-does-not-say.md).

**How it left the list.** [A second check](../outside-the-promises.md) found that the client brings it about, and that Kafka's own broker does the same. It is now in [the gateway's guide](../../docs/reference/gateway.md#what-kafkas-clients-bring-about-themselves). `MovedRetriesTest#aLateTryOfKafkajsIsLoggedBesideItsRetryOnlyBehindALateQuestionForThePartitions` has taken the marked test's place.
