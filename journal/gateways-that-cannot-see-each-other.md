# Gateways that cannot see each other

**Problem.** [The cluster](a-cluster-of-gateways.md) left four leads from reading. Each got a test, and each test failed on the code as it was.

| Lead | What the test showed | Test |
|---|---|---|
| Probes begin to be refused. | The two gateways replaced each other about twice a second, for as long as the test ran. | `GatewayHandoverTest` |
| A Java producer's first batch is stuck at a frozen holder. | Its second batch was acknowledged at offset 0. | `GatewayHandoverTest` |
| An assignment waits behind a fetch. | It was sent after a successor had taken over. With no second gateway at all, it was sent after its consumer's session had ended. | `LateHeartbeatTest` |
| The holder is cut off from the exchange. | Its clients were still held up when the test ended after 100 s. | `GatewayHandoverTest` |

## Refused probes

A refused connection counted as proof that the holder had stopped, so no question was asked. The first idea was that a gateway stops believing this of the peer that has replaced it.
On paper three gateways still go round: A takes from C, B from A and C from B, and each distrusts the wrong one. So a gateway that is replaced now distrusts every refusal, until a probe gets through again.
Each gateway then takes the app without a question at most once. A peer that answers a question counts as running, so clients are sent there without a write for each request.

The same reading found that peers on two machines of one name, as containers can be, each took the other for its own earlier self. A peer's address now rules that out. That has no test.

## The batch that overtakes

A producer that is unknown in a partition may start at any number, because it may have been idle for hours.

| Option | Why not |
|---|---|
| Demand 0 of every unknown producer. | An idle producer would be told that it is out of order, and would renumber. |
| Put the time into the producer ID, and demand 0 of young ones. | An old producer that wakes, or comes to a new partition, has the same fault. |
| **Refuse such a batch once, and go on from the lowest number that comes twice.** | Chosen. The Java client sends a batch again only when all before it are settled. |

It costs one retry, in a cluster only, after half an hour's idleness. By their code, librdkafka waits for its batches before it changes leaders, and kafkajs sees one broker.

The test's first draft never got that far. A Java producer that has no connection to the standby asks the frozen holder who leads. After the timeout, its pause before it connects again (50 ms, doubling) is shorter than its pause before it asks again (100 ms, doubling).
So it connected to the frozen holder again, and waited for that. In two of three traced runs it took four timeouts, 51 s in all, to ask the standby. That is the client's own doing, and no broker can reach it then.
With `reconnect.backoff.ms=500` it leaves at the first timeout, which the guide now says and a test holds.

## The late assignment

Checking the claim again as the answer is written mends only the case with a successor. So a SyncGroup is no longer taken until all before it on its connection are answered, as with Kafka. It and JoinGroup are checked against the claim too.

## The holder that is cut off

| Option | Why not |
|---|---|
| Name any peer once the claim has lapsed. | When the whole exchange has no quorum, the gateways would name each other, and readers would start afresh at each turn. |
| Standbys question the claim every few seconds. | Two writes each time, for each app, with no fault. |
| **Answer a probe with one byte: serving, idle or cut off.** | Chosen. |

A standby questions a holder that says that it is cut off. The holder sends its clients away only once a peer says that it serves, so an outage of the exchange changes nothing.
At 1,000 records a second, with requests that time out after 4 s, the worst record took 8.5 s. Four of those are the claim's validity.

## A stalled standby left the list of brokers

On a very busy machine, `GatewayClusterTest` reported two owners of two partitions. The log showed that after the second kill one consumer tried only the two dead gateways, and never the third.
It read nothing more. Its session ran out, the other consumer rightly got its partitions, and the Java client tells an app of that only once it reaches a coordinator.

A gateway listed only the peers whose last probe had been answered within 700 ms, and a client keeps that list for five minutes. The gateways' own logs were gone, so the late probe is inferred.
A test that stalls the standby while a client asks strands that client in the same way. A silent peer now stays listed for 10 s, and one whose port is closed still leaves at once.
To list all for ever would make an admin client, which asks every broker, wait for a machine that is gone. After a longer stall only `bootstrap.servers` helps.

## A failure on overloaded cores

At e8ca02b02, `KafkajsThroughFaultsTest#norDoesOneWhenAllConnectionsAreCutAgainAndAgain` failed in a full check that shared its 32 cores with simulations, at a load average of about 150.
With four sends at once, 5 of 76 failed, one with a closed connection and four with `NOT_ENOUGH_REPLICAS`. Nothing was lost or doubled. A send took 1.6 s on average, and connections were cut every 2 s, so five retries may simply have been too few.
It had passed at 8246441d7.

To prove that, the test's proxy was made to hold back each answer of a gateway that was not overloaded. These are single runs, with four sends at once.

| Answers held back for | Failed sends | Most cuts that one send met | Failed if a third cut waits for that send |
|---|---|---|---|
| 0 ms (twice) | 0 of 1,170 | 1 | 0 |
| 200 ms | 0 of 94 | 1 | 0 |
| 400 ms | 9 of 18 | 9 | 0 |
| 600 ms | 9 of 13 | 10 | 0 |
| 900 ms | 1 of 16 | 12 | 0 |

The errors were the same two. kafkajs has one request in flight, so four sends take turns, and each cut costs all of them a try. One runs out of tries, and the others then find its numbers used.
So the test was wrong: it cut by the clock, and demanded that five retries suffice. A cut now waits for any send that has met two, as in the last column, and there are always 14. On a machine that keeps up, nothing changes.
