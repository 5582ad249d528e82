# Testing the fixes of the gateway and of encryption

A model that had written none of them tried them on real processes, with four members. The first runs were on 9c5a81c2d, and later ones on 4de032fae. Each run was made once, unless its line says otherwise.

## The fixes

| Fix | What was done | Outcome |
|---|---|---|
| GW-903, 1f4f8f142 | Sixteen kafkajs consumers, half of them concurrent, two of aiokafka, and one each of kafka-python and librdkafka ran under load through two cuts, a freeze and a stop of the holder. | None stopped. |
| GW-701, 4498e8971 | Six Java producers without idempotence, in up to 12 partitions, ran while either group stalled. It has no script of its own. | Those on defaults kept their order. Those with few retries showed GW-1201. |
| GW-1201, 7ba406d78 | Its script, and two stalls behind a line of 5 Mbit/s with 9,816 records. | Right. |
| CONN-402, 28538b746 and eeae5ead2 | Seven kinds of client met a stranded gateway, alone and beside a healthy one. Nine consumers ran through a restart of everything. | None showed an empty list, and all consumers went on. Beside a healthy gateway, aiokafka and kafka-python's admin client failed at random, in two runs (GW-1203). |
| KC-12, eeae5ead2 | It was only read. | Not tried. |
| NEW-KAFKA-30, 5a2c070e0, and b40088fcc | Twelve kafkajs producers in topics of one partition ran through three kills of the holder and a growth. | Nothing was lost or doubled. Seven sends of three producers without the guide's lines failed aloud at the kill after the growth, as the guide allows. |
| NEW-KAFKA-92, 5a2c070e0 | Late tries were not staged. | Not tried. |
| GW-203, 5a2c070e0 and 7ba406d78 | A gateway was cut off from group 0, topics grew, and four libraries started producers. | aiokafka put all keys in the old partition on the first commit. All four were right on the second. |
| KC-7, 658a994e1 | A real Streams job was refused and restarted. | GW-1202. A takeover was not tried. |
| CONN-305, 0beb57a99 | Connect and MirrorMaker ran on e5fc271fd, were upgraded, and got the changelog's step. | Each had 30 of 30 records, and no setting was in the clear. A failure's trace was (CONN-1201). Without an announced key Connect does not start. With `--no-member-secret` the refusal's advice could not work, which 96e8ae488 rewords. |
| KC-8, c10977e43, and b602542db | An app that reaches only its home began while group 0 was down, before and after a recovery. | Right. The first run failed in the harness, which left out group 1's supplies. No lying home was staged. |
| KC-9 | It was only read. | Not tried. |
| KC-10 | It has no fix. | |
| KC-11 | It was only read. | Not tried. |
| GW-403, 3faed07f1 | They were only read. | Not tried. |

The scripts of GW-202, GW-203 and HIST-201 were right on 4de032fae. They overlapped the first three minutes of a full CI, which began early. One passing run of GW-202's proves little.

## The last runs

| Script or trial | Commit | Outcome |
|---|---|---|
| GW-1202, CONN-1201, GW-806, CONN-402, CONN-1006 | 96e8ae488 | Right. |
| GW-1203, with the standby down | 96e8ae488 | Right. |
| GW-1203, with the standby stranded | 3d3a36b6f | Still wrong: 6 of 16 clients failed. |
| GW-1204 | 96e8ae488 and 3d3a36b6f | It leaked on the first, where its control was right. It was right on the second. |
| GW-901, for b40088fcc | 96e8ae488 | It exits 1. The fixed half is right. The half across a growth fails, which is the open NEW-KAFKA-93. |
| KC-8, ece052cd6 | 96e8ae488 | After a recovery, an encrypted topic was created, also with one node down. Apps began to publish with group 0 down too. But an app that reaches only its home could not create one while all nodes ran (LIB-1201). That was seen once, and not tried without a recovery. |

GW-1201, GW-1202, GW-1203's first half and CONN-1201 were each seen once before they were fixed, and their controls were not run here.

## Second checks

| What | Verdict |
|---|---|
| `TopicsAsToldTest`, 13e7a511f | It holds. The old case demanded the bug's cause, and the new one fixes both the open and the closed connection. The real aiokafka still goes on. |
| `OneGroupDownTest`, GW-701 | It holds. No retries at all would contradict K35. Its page overstates it, since only one healthy send is awaited. |
| `RawKafkaClient`, `NarrowLink`, `KafkaConnectionTest`, `RefusedRecordsTest` | They hold. |
| `MovedRetriesTest` | The change holds. But 43 of its 45 cases run as an unknown library, and so not on kafkajs's new branches. |
| GW-203's argument | It holds for a gateway that hears nobody. |
| The other arguments about kafkajs, GW-402 and NEW-KAFKA-70 | No fix was found by reading. KC-22 and NEW-KAFKA-70 name untried ones. KC-18's page was not read. |
| KC-8's argument | It did not hold, as the creator of the topic could wait. That was built in ece052cd6. The rest holds. |
| KC-9 | There is no argument. A fix is possible and untried. |
| KC-10 | It does not hold as a reason to give up. The attempt worked and was dropped for its cost, which step 4 forbids, though the brief wants checks off the hot path. |
| KC-11's argument | It holds. |
| The guides | "Keep `retry.backoff.max.ms` well below that" was a caveat in place of a fix. ba72fe208 has since marked that rest. |

## Leads

- After a freeze and after a stop of the holder, the slowest of 20 consumers took 34 and 36 s to get a new record. Which one it was is not known.
- One kafkajs admin client said nothing for 25 s at a stranded gateway. Another reported the reset after 7 s.
- The commands of a recovery of group 0 took two minutes in a nearly empty exchange of two groups. That was in a network of its own with a firewall rule, and an earlier such run was as slow.
- An old plain topic of statuses still takes traces.
- The kernel here lacks the queueing disciplines for a slow line, so a relay stood in.
