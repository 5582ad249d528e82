# NEW-KAFKA-70: after a recovery, some records of running Java producers fail

This bug is [fixed where one group holds both the claim and the topic](#the-search), and is otherwise open. The check of the promises found it on real processes (`recovery`, seed 99848). The fixes of [NEW-KAFKA-24](bug-new-kafka-24.md) and [NEW-KAFKA-44](bug-new-kafka-44.md) cause it, and it is what [NEW-KAFKA-46](bug-new-kafka-46.md) left.
They stay, because they replaced doubles. Here nothing is lost or doubled, and the producers go on. But the promise is that they notice nothing.

**How it showed.** After an outage of 37 s and a recovery that lost nothing, a gateway that had run throughout failed 418 records of two Java producers with `UNKNOWN_SERVER_ERROR`. One had been busy in every partition, and was willing to wait for ten minutes.
Each of five later restarts of the gateway failed another 100 to 270. librdkafka's producers are treated in the same way, and kafkajs's [fare worse](bug-new-kafka-50.md).

**Cause.** No gateway can tell that a recovery has lost nothing. So for 15 minutes it fails each batch that could be logged under a lost run, which are those of five or six epochs in each partition.
A gateway that has lived through the recovery does so only where a producer needs a new run. Two things made that far more than it had to be.

- The Java client has one epoch for all its partitions. One failure anywhere raises it, so the producer needs a new run in every partition, and what it had shown there under the old epoch no longer counted. That is how a busy producer failed everywhere.
- Nothing stored that a producer was past the doubt, so each restart began the count again.

The seed was run again with a trace, on starved cores. There the patient producer had no run yet when the outage began. In the second recovery it had open ones, and none of its records failed. What set off the first failure of the original run is not known.

**What was fixed.** A producer that gives its name is past the doubt in a partition, for all later epochs, once the gateway has logged 15 new batches of one epoch there. It has at most five unsettled, so by then it has settled all that a lost gateway can have seen.
And each new run says which doubt its producer was past, so the next gateway takes that over. A further recovery is another doubt.

**What is left.** A producer still has five or six batches fail in a partition if it needs a new run there before that, as it does if it has given up on a record during the outage. So does every producer if the gateway was replaced across the recovery, but now only once.

**What else was weighed.**

- To go on under an open run that a new gateway has inherited would bring the double back. Lost writes may have passed that run's ID on, and begun another run for the batch. If a liar holds that slice, the gateway and the honest members see just what they see when nothing was lost. So a search of the partition does not help either.
- IDs that are never passed on would close that gap for a few producers in each partition. But every start of a gateway would then take more of its app's budget, with no recovery at all.
- To take an ID that is not fenced as proof that no lost gateway went on, or to let a new epoch contest its numbers, misses slices of that gateway which a liar holds. Their session is the later one, so nothing fences them.

A group now [logs no slice from before its last recovery](bug-new-client-42.md). So the first and the third would double a record only where another group holds the topic, or by way of a lock. 

**Tests.** In `LostRunsTest`, `aFailureInOnePartitionDoesNotSpreadToOneInWhichTheProducerHasBeenBusySince` and `norDoesItFailAgainWhenThatGatewayIsRestartedInTurn` fail without the fix, and `butAFurtherRecoveryPutsItInDoubtAgain` guards against the double.
`andNoneOfItsRecordsFails` is still marked as expected to fail.

**Cost.** Each run takes 8 more bytes in the claim. That changes its format, as [NEW-KAFKA-44](bug-new-kafka-44.md) did, so a gateway cannot take over from one that was built before this change.

## The search

The two ways above guess from what the claim has kept. But where the claim's group also holds the topic, the partition can say what is logged, because no slice from before the recovery gets in any more.
So where a batch would have failed, the gateway reads the partition from 16 minutes before the claim's last write ahead of the recovery, and further back if the producer's publisher ID is older. It keeps a hash of each record of the app's idempotent producers.
A batch is sent if each of its records is either absent, or lies under the very number that it is about to get. Otherwise that producer is treated as before in that partition. After a recovery that lost nothing, every retry lies under its own numbers.

The first draft had five holes, all found on paper.

| Hole | Closed by |
|---|---|
| A gateway with lost runs wakes after the search, and its library signs their slices again for the new recovery. | A gateway signs for a recovery only once it has written its claim after it (`RecoveryLimit`). |
| A second recovery brings back a batch that the first gave up, while its retry is still under way. | Before it signs for that recovery, the gateway searches again for what it awaits. If it finds one, or cannot search, it stops. |
| A lost write has passed the ID on, so a batch is in conflict, and the one behind it finds free numbers and overtakes it. | The search also shows conflicts, before anything is sent. |
| New keys for the app raise the same doubt, and no recovery keeps the old keys' slices out. | A further note in the claim rules the search out then. |
| A lost run makes a batch look out of order, at which librdkafka stops for good. | It gets the error for an unknown outcome, as before. |

**A sixth hole was at first let stand, and a review refused that.** If a lost write has passed an ID on, and the next producer's records equal this one's, then this one's batch was acknowledged for those.
So after a change of gateways, a batch whose numbers are used is taken for a retry only if those are certainly its run's. That alone would fail whatever was logged and not yet acknowledged when the outage began.
A run that has logged 16 batches therefore keeps its ID for good, and the claim says so. At most four of a partition's eight IDs are kept. Short-lived producers still share one, so a start takes little more of the budget than before.

**A further reading found a seventh.** The search began 16 minutes before the retry arrived. After a longer outage, a producer with no limit on its retries would have had a batch doubled that used to fail. The claim now carries the time to go back from.

**What is left.** Batches fail as before if another group holds the topic, if the app may not read it, if it has trimmed part of that time, or if the search takes over a minute or a sixteenth of the heap. With 2 GiB that is 1.3 million records in all.
They also fail if the gateway was replaced while a logged batch was unacknowledged, under a run that does not keep its ID.

**Tests.** `RecoveredTopicTest`. The second row is in `RecoveryGateTest`, because restoring whole folders cannot bring one partition's branch back and keep the claim's.

**Cost.** A busy run takes one more entry in the claim, for which nothing waits. After a recovery, each gateway writes its claim once before its idempotent producers go on, and reads the partitions in which one is in doubt.

**A new producer in doubt.** One run of `LostRunsTest` failed the batch of a producer that had got its ID after the recovery. That whole test took 13 s, so most likely the claim was still valid from before the outage when the ID was given out, and lapsed just afterwards.
An ID now waits for a new look at the claim, which costs a producer's start one round trip.

## Sessions show where an ID was passed on

[CORE-1405](bug-core-1405.md) was a logged batch of a short run, which the next gateway could not tell from another producer's equal one. Only the claim said that an ID had been passed on, and a recovery can lose that and keep the partition.

Now the partition says it too. A gateway begins the next session whenever it passes an ID on, and uses the upper half of its term's sessions only for the IDs that it has drawn. `RunSessions` has the rule by which the search then knows a run's records. No stored bytes change their form, and an earlier release's slices stay in doubt.

| Weighed | Why not |
|---|---|
| Keep the ID after fewer than 16 batches | That only narrows it, and the first four producers would use the kept IDs up. |
| Only compare the sessions of the run's first record and the batch | A run that sent nothing, or a lost successor, would let another producer's records pass. |
| Store the session with the run | An earlier release could not take over from that claim. |

A batch is still in doubt if its run has changed its session, by an earlier takeover or a refusal, and does not keep its ID.

**Cost.** The library has two more calls, `Publisher.beginSession` and `Message.session`, and a message takes 8 more bytes of memory.

**Tests.** `RecoveredTopicTest#aLoggedBatchOfAShortRunIsAcknowledgedByTheNextGateway` fails without it. `LoggedRecordsTest` has the cases that must stay in doubt.

## Why the rest cannot cost only time

Take a gateway that starts after a recovery of the claim's group, and a producer's next batch for a topic in another group. In one run nothing was lost, and the batch is new. In the other a lost gateway had begun a run for it under a random ID, and a member still holds that slice.
The claim, the partition and the batch are the same in both. The slice can be logged until its ID expires, which takes up to 30 minutes, and nothing can fence an ID that nobody knows. So to send the batch before then may double it, and to hold it that long outlasts every client's default timeout.
Where the app may not read the topic, or the records are trimmed, not even the wait would tell.

Only another design ends this: runs that are stored in their topic's own group, or Kafka's producer state in the replicas. Neither was tried.
