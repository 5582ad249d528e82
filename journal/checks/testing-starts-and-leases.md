# Trying to break the starts of groups and the readers' lease

A model that had not written them tested [the naming of the reading connection](../naming-the-reading-connection.md) and [the one lease](../one-lease-for-all-readers.md), at 3006891f7.
It read the code first, and then ran four members on a crowded machine, with Java's client, librdkafka 2.3.0, kafka-python 2.3.0, aiokafka 0.10.0 and kafkajs 2.2.4. Each figure is of one run.

## Five finds, all fixed

| Find | Seen | Fix |
|---|---|---|
| librdkafka asks for its coordinator on its bootstrap connection. If that has another name than the advertised one, it never reads there, so its start was not stored. | With `localhost` for `127.0.0.1`, three of three groups missed all six records that came during a restart. The other clients missed none. | See below. |
| A static member that restarts keeps its generation, and was taken to have its start in memory. It began at the new end. | In simulated time | A start is withheld only while the member that was told is present. |
| Once a member had begun at the start, its partition was never watched again. A successor with `latest` skipped at each rebalance. | In simulated time | Each new owner is watched. |
| To begin at the end 0 was no proof of `latest`. Once the log was trimmed, the group was told of no offset, and skipped. | In simulated time | It is proof, unless the member has also looked up the start. |
| A shared group that found all its positions among Kafka's commits saved only after its last look at the gateway's list. The gateway heeds no lease before a save, so both could begin. | In simulated time | A name's first shared group always saves first. |

Each has a test, and a planted bug that undoes the fix and is caught. The first test of the last one started the two at 60 distances and caught nothing. It now holds the writes back.

### When librdkafka names its group

It opens the connection on which it reads only to look an offset up. No refusal before that can make it ask there. From then on it prefers that connection.
So its question for offsets is no longer refused. A look-up on a connection without a name is worked out at once, but held until each member whose look-up it may be has had a heartbeat answered `NOT_COORDINATOR`, and for 2 s more. If the connection names a group meanwhile, the look-up counts.
A member is sent so three times at most. That replaces the wait before each further refusal, and the hang-ups on librdkafka's connection to its coordinator, which had cost two members their sessions (run 3).

| Option | Why not |
|---|---|
| Hang up on the first connection that asks | The next may be a second bootstrap address. |
| End the coordinator's connection at the look-up | As far as we know, librdkafka then asks only if it has not within the last second. |
| Answer the look-up, and count it when the name comes | A rebalance before the next heartbeat would skip. |
| Give the member an offset that is out of range and its own, so that its fetch names it | It would need no question at all, but apps would see that number as committed. |

None of those was built. The cost is one interval between heartbeats at the start, also for other librdkafka clients that look up the same partition just then.

## What remains

- **A running group can be taken for new after a recovery** (run 2). librdkafka drops its ID when its session runs out. If the gateway was killed too, and the recovery lost all that was stored of the group, no request differs from a new group's. The previous release gave it the start, and every new group too. With the gateway left running, as the guide says, nothing was missed (run 5). It is now among [the cases beyond f faults](../../docs/threat-model.md#cases-that-take-more-than-f-faults).
- **Neither order of an upgrade keeps a native reader out** of what Kafka's consumers read (run 3). The changelog had advised gateways first, and now says so.
- **A dead gateway's list holds up every start of a native reader,** and not only the first (run 3). A reader that cleared the list could cross a new gateway's reading of it, so this is left, and the guide says it.
- **A member that waits writes the claim about once a second** (run 3), which is GW-207's rate.
- By reading, a recovery that loses a name's only native save hides that reader's lease from the gateway, until it saves again. The fence of saves and commits still holds.

## Runs

| | Code | Story | Outcome |
|---|---|---|---|
| 1 | Before | Another bootstrap name, three groups with `latest` and one with `earliest` for each client, and a restart | **Failed** for librdkafka. |
| 2 | Before | A recovery loses running groups' first commits, and the gateway is killed. Then new groups start at offsets that have jumped, and the gateway restarts. | **Failed:** librdkafka's group got none of six. Nor did kafkajs's, but it had crashed and was not seen to join in time, so that part is void. All five new groups got nothing old and missed nothing. |
| 3 | Before | Nodes of the previous release, whose gateway is replaced by a new one | **Failed:** two librdkafka members were disconnected, lost their sessions of 10 s, and missed six records. The old gateway's guess may have had a part in that. A member that waited went on waiting. Each release's native reader read beside the other's consumers. |
| | | A member waits beside a lone reader for 24 s | 31 writes of the claim, six of tables, none of the list, and five beats. |
| | | That reader is frozen, and thawed | The member followed. The reader got nothing more, and exited 1. |
| | | The gateway is killed with its consumers, whose sessions are 10 s | Two starts of a native reader took 26 s each. |
| | | Three members are killed | A reader without a name read everything. A named one exited 1 at its start, and so did a running one with `--idle 30`. |
| 4 | Fixed | As 1 | Passed. |
| 5 | Fixed | As 2, with the gateway running through the recovery and restarted after it | Passed. |
| 6 | Fixed | As 1, with two gateways, logins and two groups of nodes | Passed, though two kafkajs groups had yet to join again when it ended. |
| 7 | Fixed | The first part of 3 | The groups missed nothing. |
| 8 | Fixed | As 1, with two gateways, of which the second is then killed too | Passed. kafkajs had yet to join again after the first, and went back to its start after the second. |
| 9 | Fixed | 100 groups start within 10 s | 92 writes of the list, with 177 KB as JSON, beside 111 of the claim with 588 KB. In 29 idle seconds there were five brief beats, and no lasting write. |
| 10 | Fixed | The original case of a new group with `latest` after a loss | It got no old record. A first try was void, since kcat could not load a library. |

A first run of two acceptance classes was void, because another run of tests had emptied its folder. They passed when run alone. No librdkafka after 2.3 was run, and no static or cooperative member on real processes.

## The changed tests

| Test | Verdict |
|---|---|
| `FencedReaderTest` | Weaker: it passed if the member had not joined within 4 s. It now waits for the gateway's refusal. |
| `LostPositionsTest` | Weaker for a stopped group, by design. `GroupStartsTest` now shows that case. |
| `GroupUpkeepTest` | The same assertions. It steps around a real cost, which the guide names: a Java member that is closed while it is refused does not leave. |
| `StartWatchTest`, deleted | Its cases have successors, but for those about turns, and for a client that fetches on a connection without a name. That one lost its help, as the guide says. |
| `WaitingConsumerTest`, `ReaderWithoutALeaseTest`, `GroupSubscriberTest` | As strict or stricter. |
| The case deleted from `ResumedOffsetsTest` | Its rule is gone, and another test covers the contract. |
