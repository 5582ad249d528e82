# What the fixes cost

Each bug's page says what its own fix cost. This page has the sum.

## Speed

`./tally bench workloads/peak.yaml --scale 0.08 --share-verification` ran on one otherwise idle virtual machine of 32 cores, with old (e44506e5) and new (ce7be557) in turn, three times each.
That is 20,000 messages a second to 6,000 partitions. Every run acknowledged and delivered all 1,463,473 messages, with no change of leader.

| | Old | New |
|---|---|---|
| Brokers' CPU, s | 1,070, 1,029, 1,037 | 1,082, 1,050, 1,072 |
| Delivery p50, ms | 26.6, 22.8, 25.0 | 25.1, 25.7, 29.3 |
| Delivery p99, ms | 76, 40, 74 | 45, 113, 111 |

The brokers' median is 3% higher. The p99 scatters too widely for three runs to show a change, but its median is worse, so one is not ruled out. Nothing was measured on separate machines.

The same command, with `--skip-read-back`, later compared e44506e5 with e3d07429, which had all the fixes until then. Again every run acknowledged and delivered everything, with no change of leader.

| | Old | New |
|---|---|---|
| Brokers' CPU, s | 1,035, 996, 1,061 | 1,068, 1,014, 1,113 |
| Clients' CPU, s | 478, 476, 516 | 623, 577, 632 |
| Delivery p50, ms | 27.6, 24.1, 52.7 | 55.6, 44.8, 42.8 |
| Delivery p99, ms | 92, 70, 131 | 166, 232, 95 |

The brokers' median is again 3% higher, and the clients' 30%. The new code needs [more load processes](../bugs/bug-new-bench-1.md), and the generator was short of cores in all of its runs and one of the old code's.
So the worse delays may be the machine's as much as the product's, and these runs cannot tell which.

Under faults, the story `cut` has a p99 that is [about 15 ms higher](../bugs/bug-new-progress-11.md). In the [promise check](the-promise-check-after-the-fixes.md), a backlog on starved cores took twice as long to clear as before,
in one run that shared its cores. With cores of its own the longest wait was 56 s, against 68 before.

## Availability

- A member that may have forgotten its votes, or awaits a certificate, no longer counts towards a quorum read ([KN-1](../bugs/bug-kn-1.md)).
- `Start.end()` and the gateway's end offsets wait for a quorum ([LIB-10](../bugs/bug-lib-10.md), [GW-14](../bugs/bug-gw-14.md)).
- A following group speaks up to 200 ms later in a new topic ([KN-3](../bugs/bug-kn-3.md)).
- After a recovery that loses a revocation, the credentials concerned can start no new ID in the partitions that acted on it ([FORK-6](../bugs/bug-fork-6.md)).
- Once a group has had a recovery, each client's first slice to it is refused once and waits for a ping to all members, and each slice is at least 32 bytes longer ([NEW-CLIENT-42](../bugs/bug-new-client-42.md)).
- `/ready` needs a member to spare ([OPS-10](../bugs/bug-ops-10.md)), and a node refuses too small a heap ([NEW-COMMANDS-1](../bugs/bug-new-commands-1.md)).
- A default publisher asks three members for their clocks before its first message ([NEW-CLIENT-4](../bugs/bug-new-client-4.md)). A restarted named ID, or a resend by number, needs a quorum in reach ([NEW-CLIENT-28](../bugs/bug-new-client-28.md)).
- In a topic that trims quickly, a gateway that has just restarted may refuse up to five new batches of a producer in each partition ([NEW-KAFKA-6](../bugs/bug-new-kafka-6.md)).
- A node needs 6.4 GB of heap unless it is told otherwise ([NEW-DISKS-14](../bugs/bug-new-disks-14.md)), and a report for a recovery needs a mark beside the configuration ([NEW-OPERATOR-4](../bugs/bug-new-operator-4.md)).
- A look-up of a topic connects to all of group 0 ([NEW-CLIENT-3](../bugs/bug-new-client-3.md)), and an export without a quorum exits 1 ([NEW-OPERATOR-9](../bugs/bug-new-operator-9.md)).
- A following group trims nothing while its parent is out of reach, so its disks fill ([NEW-CORE-39](../bugs/bug-new-core-39.md)). One that is left with a stranded decision can stand still for up to 160 s ([NEW-CORE-29](../bugs/bug-new-core-29.md)).
- kafkajs's records without a key take two round trips, and some such sends fail where they might have been doubled ([NEW-KAFKA-20](../bugs/bug-new-kafka-20.md)). One that is sent twice in a row on purpose takes a further try ([NEW-KAFKA-30](../bugs/bug-new-kafka-30.md)).
- After any recovery, running Kafka producers can have some batches fail ([NEW-KAFKA-44](../bugs/bug-new-kafka-44.md), [NEW-KAFKA-46](../bugs/bug-new-kafka-46.md)), and kafkajs's can fail for 15 minutes ([NEW-KAFKA-50](../bugs/bug-new-kafka-50.md)).
- In a topic that trims soon, each batch of a kafkajs producer takes two round trips ([NEW-KAFKA-15](../bugs/bug-new-kafka-15.md)).
- A following group on a lost branch of the governance log halts until it is rebuilt ([NEW-OPERATOR-17](../bugs/bug-new-operator-17.md)). Group 0's topics wait for a decision that was attested before an outage, or has lacked its certificate for 10 s ([NEW-CORE-62](../bugs/bug-new-core-62.md)).
- A recovery of group 0 needs copies of the governance log from up to four groups ([NEW-OPERATOR-24](../bugs/bug-new-operator-24.md)).
- After a recovery, group 0's topics wait for the governance log's base ([NEW-CORE-70](../bugs/bug-new-core-70.md)), and a wiped node votes in none until it has rejoined that log ([NEW-CORE-71](../bugs/bug-new-core-71.md)).
- A recovery that no honest reporter remembers can cost the next one a round of reports ([NEW-CLIENT-80](../bugs/bug-new-client-80.md)).
- Without a quorum, a subscriber reports a divergence 5 s later ([NEW-CORE-61](../bugs/bug-new-core-61.md)), and a running Kafka consumer is told no end ([NEW-KAFKA-74](../bugs/bug-new-kafka-74.md)).
- Some sends of a kafkajs producer whose own partitioner ignores keys fail where they might have been doubled ([NEW-KAFKA-93](../bugs/bug-new-kafka-93.md)).

## Formats

The data folder, slices, checkpoints and so receipts, the question between groups, heartbeats, recovery reports, three answers to clients, saved positions and the gateway's claim have all changed, and clients have one more question. Nothing that e44506e5 wrote can be read, and old and new nodes cannot run together.
The data folder, the question between groups, the recovery folder, an authority's notes of what it has signed, and the gateway's claim and marks have changed again since ab5d054f. So has what a publisher signs after a recovery.

## Seeds

On the code of ce7be557, 550 fresh seeds passed and none failed: 9100001 to 9100250 plain, and a hundred each from 9200001 with `--rosters --politics`, from 9300001 with `--groups 2`, and from 9400001 with `--amnesia --rosters`.

On 617b77c9, which has the last change to the product, 4,850 fresh seeds ran and six failed. None of the six broke a check of safety.

| First seed | Seeds | Options | Failures |
|---|---|---|---|
| 8100000 | 3,000 | | two of [NEW-PROGRESS-14](../bugs/bug-new-progress-14.md), and two of [NEW-SIM-11](../bugs/bug-new-sim-11.md) |
| 8200000 | 1,000 | `--rosters --politics --expiring-ids --registers --links --clocks-apart` | none |
| 8300000 | 350 | `--groups 2 --recoveries --amnesia --rosters` | [NEW-SIM-12](../bugs/bug-new-sim-12.md) |
| 8400000 | 500 | `--losses --registers --expiring-ids` | one, probably NEW-SIM-11 |

On 4b91ed6e, a few fixes earlier, 3,000 plain seeds and 1,110 with such options had all passed.

On 0a2f7f10, after which only the benchmark's code changed, 7,000 fresh seeds ran and three failed. All three had used up the simulator's events.

| First seed | Seeds | Options | Failures |
|---|---|---|---|
| 13000000 | 1,000 | `--groups 2 --politics` | none |
| 13100000 | 1,500 | `--rosters --politics` | none |
| 13200000 | 400 | `--groups 3 --rosters --amnesia` | three of [NEW-SIM-16](../bugs/bug-new-sim-16.md) |
| 13300000 | 500 | `--groups 2 --recoveries --expiring-ids --registers` | none |
| 13400000 | 3,000 | | none |
| 13500000 | 600 | `--losses --rosters` | none |

On the commits just before it, other seeds found [NEW-SIM-13](../bugs/bug-new-sim-13.md), [NEW-SIM-14](../bugs/bug-new-sim-14.md), [NEW-CORE-35](../bugs/bug-new-core-35.md), [NEW-SIM-15](../bugs/bug-new-sim-15.md), and very likely [NEW-CLIENT-42](../bugs/bug-new-client-42.md).

The last fixes had 9,200 fresh seeds, of which one failed, and none broke a check of safety. That is short of the 20,000 that were wanted. Four sweeps side by side used up the machine's memory, and were stopped, so give each a heap limit with `TALLY_JAVA_OPTS`.
After c0499e15 only the gateway and the library's resends changed.

| Commit | First seed | Seeds | Options | Failures |
|---|---|---|---|---|
| 9d812662 | 14000000 | 1,500 | `--losses --rosters --expiring-ids --registers` | none |
| 9d812662 | 14100000 | 600 | `--groups 2 --losses` | none |
| 9d812662 | 14200000 | 2,000 | `--politics --rosters --amnesia` | none |
| c0499e15 | 14300000 | 3,600 | | none |
| c0499e15 | 14400000 | 300 | `--groups 2 --losses --expiring-ids --registers` | none |
| c0499e15 | 14600000 | 600 | `--politics --rosters` | none |
| c0499e15 | 14700000 | 600 | `--losses --rosters --expiring-ids --registers` | [NEW-PROGRESS-21](../bugs/bug-new-progress-21.md) |

The fixes after those had 4,920 fresh seeds in these sweeps, mostly with recoveries, since that is what they changed. That too is short of 20,000. Five failed: three by [a wrong check](two-invariants-that-were-wrong.md#a-third-found-later), and two by bugs that are now fixed.

| Commit | First seed | Seeds | Options | Failures |
|---|---|---|---|---|
| 83e706ad | 17000000 | 600 | `--losses --rosters --expiring-ids --registers` | two by the wrong check |
| 83e706ad | 17100000 | 400 | `--politics --rosters --amnesia` | none |
| 8f5ed160 | 18000000 | 600 | `--losses --rosters --expiring-ids --registers` | one by the wrong check, and [NEW-CLIENT-80](../bugs/bug-new-client-80.md) |
| 8f5ed160 | 18100000 | 500 | `--politics --recoveries --rosters` | none |
| 8f5ed160 | 18200000 | 300 | `--groups 2 --losses --politics` | none |
| 8b610a17 | 19000000 | 600 | `--losses --rosters --expiring-ids --registers` | none |
| 8b610a17 | 19100000 | 400 | `--losses --politics` | [NEW-CLIENT-90](../bugs/bug-new-client-90.md) |
| 8b610a17 | 19200000 | 200 | `--groups 2 --losses` | none |
| 8b610a17 | 19300000 | 1,000 | | none |
| 8b610a17 | 19400000 | 320 | `--politics --rosters --amnesia` | none |
