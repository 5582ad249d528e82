# Kafka's toolbox

**Problem.** Of 65 tests in librdkafka's suite that pass on Kafka, 19 passed here. Connect in distributed mode and MirrorMaker 2 had never run.

**Topics on first use** are on in `tally dev` and off elsewhere. Kafka's consumers ask for creation by default too. A mistyped name would take partitions from the member's share until a quorum deleted it, and could never be used again.

**Deleting a topic opens a proposal with no vote.** At first it opened none, because a proposal was signed by the member's authority key, which also issues credentials and votes. A gateway that held it would let any of its users speak for the member.
So an app's request is now a record of its own. The proposal cannot pass without the app's member, and raises the other members' alert only once that has approved. A topic has one such proposal open at a time, and it costs as much of the log's share as a signed one.
The answer is still an error. After a success, tools wait for the topic to vanish, or create it again.

**A new partition is read from its start** by a group that has offsets in the earlier ones. Kafka skips what came before the consumer heard of it. The price is that a new group which starts at the end, and has committed in only some partitions of a topic that grew long ago, reads the added ones whole.

**`group.protocol=consumer` is offered and then refused.** When it was not offered, librdkafka waited in silence for a broker that had it.

## Offsets by the records' own time

After MirrorMaker has copied a month, all of it has today's certified time, and a look-up of last Tuesday gave offset 0.

| Option | Why not |
|---|---|
| An index at the nodes | They cannot read encrypted records. And "no earlier record is that late" cannot be proven without a field in each batch's header. |
| A binary search | Timestamps need not rise, so it could skip records. |
| A switch | One gateway could not serve both kinds of app. |
| Read on from a minute before that time by the certified clock. | It was built first. It passed over a record that was stamped further ahead, which is a wrong answer. |
| Always read from the start, and remember the largest timestamps. | A gateway has no disk. At 25 records a second of 1 KB, its first look-up would read 65 GB in each partition. |
| Answer with the start of the log when in doubt. | It is never too late, but there is always doubt. |
| **Bound the lead, as Kafka 4 does, and read on from that far before.** | Chosen. It is exact for every timestamp that a client is shown. |

Kafka's bound is an hour, and so is ours, so a look-up reads 61 minutes of records where it read one. Native publishers do not pass the gateway, so the bound is also applied when a record is fetched.
That keeps a rival's record from the year 9000 from being the answer to every look-up, or from closing all of a Streams job's windows. An operator who wants such timestamps lifts the bound, and pays with whole scans.
The largest timestamp used to be answered with the last record, which was wrong too. The last record now only bounds the search.

The twin topic of receipts shows certified times as its timestamps, so it keeps the old look-up with no switch. A search goes on between the client's retries, so a long one does not hold the connection.

## The guide, tried as a new user

`from-kafka.md` was followed command by command, by a model that had not written it. The old cluster was one Kafka 4.4 broker with 3,000 orders in three partitions, of which the group `billing` had read 2,500.
The exchange had seven nodes and two gateways. Kafka's shell scripts were stood in for by one-line scripts that start the same classes.

| Step | What happened | Mend |
|---|---|---|
| Moving the consumers | **The group skipped its 500 unread orders, with no error,** though the guide said that it would skip nothing. MirrorMaker's first note of that partition was for offset 487, and the group was at 457, so it copied no offset. The consumer then started at the end. The automated run had missed this, because its group was nearly caught up. | The guide demands `auto.offset.reset=earliest`, and says why. |
| Looking at the copy | kcat said that the topic is unknown. It appeared 16 s later. | The guide says to wait, and which commands keep running. |
| MirrorMaker's log | It warned that it could not alter the topic's settings. | `sync.topic.configs.enabled = false` |
| A second member does the same | MirrorMaker creates `heartbeats` even when told to send none. The second member's gateway warned of that topic, and the copy was whole. | The guide says to ignore that. |
| Moving the producers | Nothing said how to see that MirrorMaker has finished, or that producers need the new names. | Both are added. |

Keys, headers, timestamps and partitions arrived unchanged.

## Other people's programs

`tools/kafka-programs` runs Connect in distributed mode, MirrorMaker 2 and Streams, all 4.4.0, and Spring Kafka under Spring Boot 3.5.16 with the shaded client in the same app.
All four passed at their first run, in 30 to 36 s each. Connect's sources and MirrorMaker are given `enable.idempotence=true`, as the guide says.

librdkafka 2.14.1's own suite was run once in quick mode, against four nodes and a gateway with `--auto-create-topics 4`, and against one Kafka 4.4 broker. Tests of authentication, mocks and speed were left out, and it was built without TLS.
Of the 77 that pass on Kafka, 12 do nothing in that mode. **Of the other 65, 60 pass here.** `tools/kafka-programs librdkafka` now builds version 2.14.2 from its source, and runs them. Its list was made anew against Kafka, and again came to 65. Against seven nodes and two gateways, 61 passed, and 0059 was among them.

| Test | Why it fails |
|---|---|
| 0011 | It turns compaction on for a topic that exists. |
| 0033 | It deletes topics. |
| 0073, 0085 | They expect a record without headers, and get the gateway's three. |
| 0059 | It seeks about ten times within a limit of 10 s, and each took a second. That is probably the client's own pause when its queue is full. On Kafka the test took 8 s. |

At ba544d2fa, one run of `tools/kafka-programs` on crowded cores passed all four programs, each with a member tampering and a gateway killed, and again 61 of librdkafka's 65 tests.
