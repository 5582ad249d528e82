# Tests of the fixes of the Kafka gateway and of registers

A model that had not written the fixes read them, and ran real exchanges of four members.

## Runs on a5155cbe7

| Fix | What was done | Outcome |
|---|---|---|
| GW-801 | Its script. | Right: 760 records were logged once and in order. The healthy topic's longest wait was still 30 s, which the guide allows for a batch that was already sent. |
| GW-804 | Its five passwords. | Right: none reached a rival's disk. |
| GW-803 | A Streams job that reads an encrypted topic, with plain topics for a store whose name has a hyphen, which the narrower pattern no longer matches. | Right: it was refused, and nothing leaked. |
| kafkajs's marks | One keyed record to four named partitions at once, in a grown and an ungrown topic. Twenty sends at once, with and without keys. | Right: each was logged once. The last two of the twenty changed places, which was not looked into. |
| kafkajs's marks | An equal record after a restart of the gateway. | GW-901, whose control passes. A named partition showed it twice, and a moved key once. In a first run, a repeated status passed, probably because the client had not yet learned of the growth. |
| CONN-704 | Four bursts with `acks=0`, 4 s apart, so that each follows a lapse. | Right: 800 records in order. |
| GW-209 | An app created its registers with other readers, another retention and a look-alike name, and tried to grow them. | Right: all were refused. An app can still choose their number of partitions. |
| CORE-206, STRESS-205 | An app without a cap flooded the registers with messages of 50 KB. | Right: it was stopped at 28 of 32 MiB, and another app's reader with a group ended without an error. It did so too after a flood with messages of 900 KB. |

## Runs on 28b762a06

| Fix | What was done | Outcome |
|---|---|---|
| GW-802 | Its script. | Right: only the first round wrote. |
| GW-802 | A new group that assigns itself partitions, after a monitor. | GW-902, twice, and its control passes. An earlier run did not start, because a port was taken. |
| CONN-704 | Its script. | Right: none of 1,326 records was missing. By reading, K19 no longer holds for a batch that times out. |
| CONN-706 | Its script. | Right: the producer went on after 5 failures. |

These were not tried: MirrorMaker's defaults, GW-806, GW-403, KC-19, and GW-805, which has no fix.

## Leads, from reading only

- The refusal of MirrorMaker is satisfied by any setting whose name ends in `isolation.level`, even the target's. It also misses Connect's short name for the class, `MirrorSource`.
- Two Streams jobs of one app with the same `client.id` count as one reader of secrets, so the plain one may be refused.

## Second checks

These verdicts come from reading, and none of the tests was run.

| Changed test | Verdict |
|---|---|
| `bulk`, with the timeout of 60 s in `BulkLoad.java` | **Partly negative.** With 1,000 requests under way, the first version was wrong: a request can wait through all 27 s of stalls, and K15 ends at a timeout. That half is sound. But the timeout was doubled for the half with one request under way too, which had the same stalls under 30 s and was not wrong. It should keep 30 s. |
| `cuts.js` | **Negative.** It is not yet as strict as the first version. The third cut waits for the sends that the first has met, so one long silence counts at most twice, and five are allowed. The first version would have cut such a send until its tries were used up. With four senders, any one's progress hides the others' silence too. A bound on the longest send would restore that. |
| `UnknownLevelTest`, `rekey`, `backlog`, `governs` | Each is stricter than before. To expect all nodes to stop was wrong. |
| `CrashTest` and its models, `DevAndDemoTest` | They only gain cases, or claim ports. The model's shorter check applies only to the new case. |
| `GroupGoesOnTest` | A wait moved into a method unchanged, and a test was added. |
| `EncryptedTopicTest` | The last two changes add a marked test and mend the formatting. The one before follows a publisher that now waits. It keeps the failure and its text, and adds that nothing is logged meanwhile, so it is stricter. |
| `ReaderSimulation` | The old one was wrong, since a random gap could outlast the wait. The rate, the limit and the assertions are the same. |
| `VeryLateRetryTest` | Stricter. A real producer's ID always comes from the gateway. |
| `CommitUnderWayTest`, `CommitOrderTest` | The old assertions demanded the bug. The new ones are stricter. |
| `OffsetsAcrossGroupsTest` | Stricter. The seek keeps the old path under test. |
| `GatewayAfterALossTest` | As strict: the consumer must still fail aloud. `CORRUPT_MESSAGE` for a lost branch is now asserted only in `FetchBuffersTest`. |
| `SharesTest`, `LastingPositionsTest`, `LastingOffsetsTest`, `NewcomersNamespaceTest` | As strict. The totals are the same, 14 follows from the new rule, and otherwise only the set-up changed. |
| `MovedRetriesTest`, `KafkajsRetryTest`, `KafkajsThroughFaultsTest`, `RegisterBudgetsTest` | Stricter, or only rearranged. The one mark that now remains after a keyed send is part of the cause of GW-901. |

| Argument that no fix is possible | Verdict |
|---|---|
| GW-203 | **It does not hold as written.** P5 needs the count only for readers. A gateway could refuse, with an error that clients retry, all keyed records on a connection to which it has given an unconfirmed count. That would stop such producers while group 0 is down, so it is a fix at a cost in availability. |
| KC-2 | It holds in that bounded memory cannot both rule the double out and keep K4. To fail both cases would end the double. |
| GW-206 | It holds. Any send that has timed out can be logged late. |
| NEW-GATEWAY-1 | It holds, as long as a recovery gives lost offsets out again. |
| KC-3 | It holds for a lone reader. For a shared group against Kafka's consumers, the page names a fix that was not tried. |

Three lines in the guides are caveats in place of fixes.

- "In a topic that has grown, it refuses kafkajs for 15 minutes" is GW-901.
- "If it uses one group of nodes", with "outlasts an error" for "outlasts a timeout", is the open bug GW-701.
- "Take that of Kafka 4, and leave its client IDs as they are" means that KC-1 remains for any other MirrorMaker.
