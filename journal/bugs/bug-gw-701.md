# GW-701: a Java producer without idempotence was reordered while one of its groups of nodes was down

**Found by** the model that fixed [REV-9](bug-rev-9.md), as what that fix left.

**How it showed.** A producer used partitions in two groups of nodes, and one group stopped. Ten records that it sent there meanwhile were logged out of order.

**Cause.** Such a connection's batches for a silent group are refused, so that its other partitions go on. Kafka's Java client puts each refused batch at the front of its queue, which reverses them.

**Fix.** The client's first tries are in order, and a batch never changes. So `RetryOrder` keeps the checksums of a connection's refused batches as they first came. Once the group is back, a batch waits for those before it. After half a second it is refused again and keeps its place, since the client may need that request for the missing one.

**What failed.** At first only time ended the wait for a missing batch. A model that read the fix saw that a producer with few retries then lost all its sends for 20 s after an outage. But the client sends no new batch while it holds one to retry. So a new batch that arrives 400 ms after a refusal went out now ends the wait. `OneGroupDownTest#aProducerThatRetriesNothingGoesOnAsSoonAsTheGroupIsBack` fails without that. A request that is on its way for longer, just as the outage ends, can overtake the refused ones.

**What else was weighed.**

| Option | Why not |
|---|---|
| Hold the batch for its whole timeout | That was tried, and stopped the producer in the healthy groups. |
| Keep refused batches, and log them unasked | Batches that the producer had given up would be logged after the outage. |
| Show a broker for each group, so that each has its own connection | Every consumer would have read-ahead for each group, and a client would try each of a frozen gateway's names. |

**Cost.** The client does not say when a batch expires. So after an outage that outlasts `delivery.timeout.ms`, the partition of a producer with nothing new to send waits for a further 10 to 20 s, and a batch that stays away for longer loses its place.
The order is the connection's, so a timeout or a broken connection ends it, [as with one group](bug-rev-9.md). A batch that equals a refused one in every byte and timestamp, and crosses that refusal on the wire, is taken for its retry. Both are logged, the second behind the others.

**Tests.** `OneGroupDownTest#aProducerWithoutIdempotenceKeepsItsOrderInTheGroupThatWasDown` fails without the fix, and `RetryOrderTest` has the rules. While it was marked, that test also demanded that nothing be retried, which contradicts the other test of its class. It now demands instead that the healthy partition be served throughout, also under load.

**A second fix.** The 400 ms now decide alone only for a client that has yet to retry anything. `RetryOrder` counts each batch's tries. A new batch waits through three refusals, which together outlast the client's longest default pause, so a batch that the client still holds comes first however slow the line is.
It waits through fewer if the client is not known to try that often, so it is never refused at its last try. `RetryOrderTest#onceTheClientHasRetriedASlowBatchThatCrossesARefusalDoesNotOvertake` fails without that. After a batch has really been given up, the next waits for up to 2 s more.

A model that read this fix saw that it brought GW-1201 back: after an outage that outlasts the delivery timeout, no batch of a busy producer lives for four tries. So the 400 ms also decide once more than five batches are outstanding, which shows that some were given up (`RetryOrderTest#itIsSentAtOnceIfMoreAreMissingThanCanBeUnderWay`).

**What is left.** No request says that a batch was given up. So a slow request can still overtake once its producer has given batches up. One that crosses the very first refusal looks like the next send of a producer without retries, and `RetryOrderTest` has a marked test. A pause of over a second between tries can look like giving up too.
To wait longer was tried, and was [GW-1201](bug-gw-1201.md). Never to refuse was tried too, and stopped the healthy groups. A broker for each group would end it, and has not been tried.

**The last fix.** Java's client is now shown [a broker for each group of nodes](../one-cluster-for-kafkas-clients.md), so such a batch waits for its group and is never refused for another's sake. `RetryOrder` and its test are deleted. That page has the options, and the cost when a gateway freezes.
`OneGroupDownTest` has the cases, and the planted bug `gateway-groups-share-a-broker` shows that they need it.
