# A test of the fixes to the gateway's producers and cluster

The commit tested was da9a5e34b. The gateway of f8c0f4335 was used to check the mending of GW-1501, and that of 4b8dffdf1 for comparison. All runs had four members as separate processes, and real Kafka clients.

## Finds

| ID | What happens | Runs |
|---|---|---|
| GW-1501 | The second fix of GW-701 made a steady Java producer without idempotence fail its sends for 20 s after an outage. A few records were also reordered. | It showed in two runs, and in neither of two with the older gateway. b1789e857 mends it, in two runs with 16 kinds of producer. |
| GW-1502 | The fix of CONN-1402 leaves a topic without a key if the gateway has `--readers` with another member, and no `--auto-create-topics`. | It showed twice, and the control passed. |
| GW-1503 | Since the fix of CONN-1403, a gateway with the right date refuses every record if the members' clocks were two hours behind when it wrote its claim. That outlasts their correction. | It was run once, with five sends. The control and the older gateway passed. |
| GW-1504 | A kafkajs producer that is quiet while the holder restarts keeps sending to that gateway, which now stands by, and its sends fail. | All 120 producers failed, with the older gateway too. In a third run, 20 producers with and without idempotence each failed three sends in a row. Three controls passed. |

## What held

- **CI-1401.** With a frozen holder and a third gateway down, 45 of 45 Java producers went on within 5 s. The cost that its page states is real. When the third gateway started and both others died, all 15 producers that do not return to their bootstrap servers lost their records to a timeout. The 30 that do return went on, and all 45 did with the older gateway. That cost is not among the known issues.
- **NEW-KAFKA-92.** Twelve kafkajs producers had 5,854 records acknowledged through twelve kills of gateways, four of them in a cluster with one clock 90 s behind. None was doubled or misplaced. Eleven sends of quiet producers failed, which fits GW-1504. After a lone gateway's restart, the fix cost each of 120 producers exactly one more try.
- **CONN-1201.** A real Connect worker showed its failed task with the notice, restarted it and ran it again. The password was not on another member's disk, and the notice was.
- **GW-1101 and GW-1203.** All 200 clients of aiokafka and kafka-python worked while the standby was down, starting without a member, well or frozen.
- **CONN-1402.** The standby completed a topic within 4 s, both one that was created on first use for another member's readers and one that an admin client created for its own member.

## The changed tests

All were judged by reading their differences.

| Test | Verdict |
|---|---|
| `OpenBugsTest#aFailedConnectorsPasswordStaysOutOfAPlainStatusTopic`, now `RefusedRecordsTest#aConnectorsFailureIsLoggedInAPlainTopicWithoutItsTraceAndIsNotAcknowledged` | Its demands are stricter. Its input is narrower: the old record had no key, and would still be logged whole. Connect sends no such record, so it is as strict about the bug. |
| `TopicsAsToldTest#startAiokafkaWhileTheStandbyIsDown` | It is stricter. |
| `GroupLoad` and `GatewayRig.until`, which `GatewayClusterTest` uses | They are as strict, and fail sooner. |
| `LibrariesThroughFaultsTest` | It is as strict, and prints more. |
| `PlainProducersTest`, `MovedRetriesTest` and `RawKafkaClient` | They are as strict. Only helpers changed. |
| `OffsetsAcrossGroupsTest#norDoesOneBeyondTheEndFromAConsumerThatHasAskedAgain` and `ResumedOffsetsTest#assertThatAMovedGroupStartsAtTheCopies` | They are as strict. The same steps are now in helpers. |
| `ResumedOffsetsTest#andTheTopicsWithoutOne` | It is stricter, since it is no longer expected to fail. |

## Not tried, and leads

- No late try of kafkajs was delivered to a second gateway, and no slow line was used for GW-701.
- CONN-1405 was only read. GW-902, GW-403, GW-404, KC-12 and KC-26 were not tried, and neither was a takeover for GW-1101.
- The standby without a member answered no probe during its first 30 s, and the clients started then. So the state that the second fix of GW-1203 changes was not tested.
- A producer of another member cannot complete a topic without a key, so it waits until the owner's gateway has a batch for it.
- A standby that is cut off after it has reached a member still counts as well. Java's clients then do not hear of a third gateway that is down.
