# Testing offsets that jump, and one cluster for Kafka's clients

A model that had not written the code tried to break [the jumps](../offsets-that-jump.md) and [the answers to producers](../one-cluster-for-kafkas-clients.md), at 3006891f7 and later. "The old release" is 073fec630.
All runs had four members, but for Kafka's programs, which had seven. The machine was crowded, and each row is one run.

## What was found

No find changed the product's code. The first two are now in the changelog and the guides, and the other two in the gateway's guide.

**Running clients of librdkafka hang when the gateways are upgraded.** The changelog named only franz-go. Up to 2.6, librdkafka too ignores an answer whose leader epoch has fallen from 0 to none. Each cell says what had not moved 30 s after a failover, and an empty one that all went on.

| Failover | 2.3, in a group | 2.3, assigned | 2.6.1 | 2.8.0, assigned | 2.14.1 | Java |
|---|---|---|---|---|---|---|
| Old to old | | | producer and consumer | not run | | |
| Old to new | | consumer | producer and consumer | | | |
| New to new, three times | | | | not run | | |

The first idea was to go on showing the epoch 0. The first row ended that, since 2.6.1 does not follow a leader whose epoch stays the same, and so had never outlived a failover. No epoch is the better state, and one restart gets a client there.
The first run had only 2.3 in a group, and passed. Its debug log showed the ignored answer, which led to the other columns.

**A recovery that loses the vote for level 4 brings the silent skip back.** The backups were from before the vote, so the exchange was at level 3 again, and new records had no mark. Of 12 new records, kafka-python, aiokafka, kcat and librdkafka got 7.
Java and kafkajs, which were in groups, got 12. With a new vote before anything was published, all six got 12. The guide had spoken only of the time before the vote.
No fact in such a log tells it from one that has never voted, so this is the threat model's case of a bare offset. A field in the recovery's signed bases would end it.

**A lost offset can pass for the partition's start.** If the records that followed a jump have expired, a consumer with a lost offset is out of range, except where the log now begins at exactly that offset. A consumer that had waited at the jump looks the same, and an error would send that one to the end.
A group with a lost commit is given the start too. Only expired records are missed. `OffsetsAfterALossTest#aLostOffsetIsOutOfRangeOnceRecordsThatFollowTheJumpHaveExpired` has all three, and the first had had no story.

**A Java producer's broker can change once.** This is by reading, and was not run. If the gateway does not have an encrypted topic's secret order within 1.5 s, it names brokers as if there were none, and a later answer corrects that.
Batches without idempotence that are under way just then could pass each other, as at any change of leader. To name no leader meanwhile would keep a topic without a key from its first batch, which is what has the key handed out.
It was later shown to need no delay at all: a topic's first batch had its key handed out, and half of its partitions then changed their broker. A partition now keeps the broker that it was first shown with
(`SecretOrderTest#aPartitionKeepsItsBrokerWhenTheFirstBatchHasTheKeyHandedOut`). The price is that, in such a topic and until the gateway restarts, a group that is down can hold up answers about another.

## The other runs

| Run | Result |
|---|---|
| The case that showed NEW-GATEWAY-1 and CONN-1001 | All six got 12. |
| The cases of OUT-11, and of a gateway without a key | Both passed. |
| `tools/kafka-programs connect mirror streams spring` | All passed, in 73, 128, 32 and 45 s. |
| The old release loses records in recovery 1 and stores three commits. Then come the upgrade, the vote, and recovery 2 with a loss, under six running clients and one gateway | Each client got every record once. The old commits, seeks to each side of both jumps, look-ups by time, the ends of a busy and an idle partition, receipts, `tally lag`, and a native reader with a group's name were right after each jump. |
| Then recovery 3, from before the vote and recovery 2 | The gateway logged that it refused the consumers' offsets, and Java and kafka-python showed `CORRUPT_MESSAGE`. The gateway then ended, as its claim was lost. No client got a new record. |
| Two groups of nodes, and failovers from an old gateway to a new one, between new ones, and back, with Java, librdkafka 2.8.0, kafka-python, aiokafka and kafkajs | The first try was ended early, and is void. In the second, one step took 21 s at a load of about 80, for a reason that is not known, and kafkajs read nothing for 30 s after the last. The third had logs, and waited longer: kafkajs's consumer had crashed at the closed connection, and went on after 32 s, about its old member's session. No send failed, and Java's consumer missed and repeated none of its producer's records. |

A wrong guess was that a refused consumer floods the gateway's log, as its lines came 4 ms apart. The log's ration had stopped them at ten.

No simpler rule was found for what a broker for each group costs at a frozen gateway. A request for metadata does not show whether its producer is idempotent.
Not run were sarama, franz-go, a topic that grows into a new group under a producer, and a day-old MirrorMaker. Offsets in 32 bits or in doubles were only worked out.

## The changed tests

| Tests | Verdict |
|---|---|
| `OffsetsAcrossGroupsTest`, `GatewayAfterALossTest`, and the producers' tests with offsets after a recovery | As strict. Where they demanded an error, they now demand the records. One offset in `LostRunsTest` had been changed wrongly, and its author has put it back. |
| `CommitsBesideSavesTest`, `PlainCopiesTest`, `KafkaClientsTest`, `TopicsAsToldTest`, `OneGroupDownTest` | As strict or stricter. `RetryOrderTest` went with its class. |
| `SleeperInATrimmedPartitionTest` | As strict. Its made-up producer ID showed no date, which no ID from a gateway of level 3 does. |
| The promise check's Kafka client | It compares only the low 48 bits, so it cannot see a wrong mark. The gateway's simulator checks those. |
| The split and moved tests of the full check | Their bodies are the same, and each test of each split class gets a job. The model's hash covers its script, its searches, its sources and both tools' versions. |

`GatewayClocksSetBackTest#soDoesOneWhoseAppMayNotReadTheTopic` failed in the full check for the sleeper's reason: the made-up ID 7 with the timestamp 1 looks like a retry from decades ago, which [KC-2's fix](../bugs/bug-kc-2.md) refuses in a write-only topic.
It now asks the gateway for an ID before the clocks leap, and keeps both assertions. It also has a real producer from before the leap send its first batches to two such topics, and those are taken.
