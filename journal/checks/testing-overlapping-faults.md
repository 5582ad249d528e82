# The core under overlapping faults, at 391f78ea3

A model that had not written the code tested it on very crowded cores. No judged run lost, doubled, altered, reordered or forked an acknowledged message. One new bug showed.

## The find

**CORE-1601.** A client that is confined to one member gives old answers without a mark while that member's running node is cut off. `tally topic describe` and `tally topic list` exit 0 with old figures, and `tally receipt` denies an acknowledged offset. The commands print only a general warning. That breaks P7 and O23, and C18 at its full strength. It first showed in run 160104. Its script then showed it in two of two runs, and the control passed. A first version of the script restarted the node, and the answers were then right.

## How it was tested

The rig, one set of apps and their checker are an earlier tester's. The runs called "overlapping" add new apps and a new checker, which shares no code with the product. It caught 16 of 16 errors that were planted in one record.
The new apps race for topics' names, grow topics, ask as new clients, replace each other under one named ID, publish to topics that are being deleted, and question each member alone.
In those runs, short faults begin every few seconds without waiting for the last, so they also hit starts, stops and rebuilds. Meanwhile the members delete topics and change keys.

Nodes are unchanged, except in run 160104, where all are the project's faulty node. Two runs put each node's folder, with its mark, keys and any cold store, on an XFS volume of its own. That volume was shut down without a flush at each kill, so it really lost its unsynced writes.

## The runs

Each ran once. Their acknowledgements are counted over both sets of apps.

| Seed | Members | What happened | Acknowledged | Verdict |
|---|---|---|---|---|
| 160102 | 7 | Two groups with cold history and Kafka clients met 59 overlapping faults: kills, stops, freezes, cuts, rot, and empty and old disks. | 30,884 | It held. |
| 160104 | 7 | Two members lied during 52 overlapping faults, with power cuts and Kafka clients. | 33,003 | It showed CORE-1601. See note 1. |
| 160105 | 7 | Two groups with cold history and Kafka clients met 20 overlapping faults. Then came a revocation, a lengthened retention, two recoveries of group 1, absent stores, wrong clocks, a severed group, takeovers and lost disks. | 58,094 | It held. See note 2. |
| 160101 | 7 | Two groups met old backups, a new member, a new authority key, recoveries of both groups, and takeovers. | 139,644 | Some sends never ended. See notes 3 and 4. |
| 160103 | 7 | One member and the readers slept while all six others changed their keys. It woke with the founding roster, and was then needed in every quorum. | 11,081 | It held. |
| 160106 | 7 | The project's scenario `loss` ran. | 9,436 | It held. |
| 160201 | 4 | Two groups met 42 overlapping faults. | 43,297 | It held. |
| 160602 | 4 | Nodes on XFS with cold history met 29 overlapping faults. | 37,156 | The data held. See notes 2 and 5. |
| 160604 | 4 | Nodes on XFS lost their power 19 times, seven of them all together, under about 3 MB a second. | 13,756 | It held. |
| 160502 | 4 | Two groups were added, amid a new machine, a new member, a new authority key, a recovery of an added group and lost disks. | 26,140 | Some sends never ended. See note 3. |
| 160301, 160302 | 4 | Every seat changed hands, once with two groups and once with cold history. Each newcomer then served all messages, and the audits passed with the founding roster. | | Both held. |
| 160401 | 4 | Retentions by age, size and least age were changed around two rebuilds of every member. Nothing was trimmed early, and all that was due was trimmed. | | It held. |

Three further runs were void for errors of the rig, and were not judged: 160501, 160601 and 160603.

1. The checker at first also objected to 883 stale answers of the two liars. It now leaves those out.
2. A new rule compared the nodes' gauges of the members' shares, and objected in runs 160104, 160105 and 160602. It wrongly included connections, which differ by design. In the last two, the disks' shares also differed by up to 250 KB, probably because a topic was still being trimmed, and in 160105 a share of the governance log differed by one byte. That was not followed up. The disks' shares were equal in runs 160302, 160401 and 160604.
3. The rig replaced a member, and did not get an encrypted topic's readers stated again, as the guide demands. That topic's 9,432 and 1,505 later sends therefore waited until the end. In run 160101 two commands for encryption also failed, because the rig left out documented steps.
4. One idempotent producer of librdkafka 2.3.0 stopped with "Unable to reconstruct MessageSet", and 866 of its sends never ended. The gateway's guide names that bug of the client.
5. Fifteen publishes waited for about 62 s after the last fault, which exceeds the checker's minute. One of the three needed nodes took 28 s to start, on a machine with a load of about 300, and publishing resumed as that node caught up. It was not run again on idle cores.

## Promise by promise

"Held" means only that the requests of these runs got no wrong answer. It does not clear the known bugs.

| Kind | Held with seven members | Held in part, or only with four | Broken | Not checked |
|---|---|---|---|---|
| P | P1 to P4, P6, P8, P10 | P5 | P7 (CORE-1601) | P9 |
| B | B2, B6, B10 | B1, B3, B9, B11 to B13, B15 | | B4, B5, B7, B8, B14, B16 to B20 |
| C | C1 to C3, C6, C10, C12 to C14, C16, C19 to C22, C24, C30 to C32, C37, C41, C42 | C5, C7 to C9, C15, C25, C26, C49 | C18, for a confined client (CORE-1601) | The rest |
| K | K2, K3, K6, K8, K22, K29 | K4, K20, K21 | | The rest |
| G | G4, G13, G19 | G5, G8, G9, G15 to G17, G20 to G23, G28, G32 to G34 | | The rest |
| E | E7, E10 | E5, E6, E11 | | The rest |
| O | O1, O2, O4 | O3, O5, O9, O15, O16, O35 | O23 (CORE-1601) | The rest |
| R | R2, R3 | R1, R6, R7, R10, R12, R16 | | The rest |
| H, X, U | | H1, H4, H5, X2 | | The rest |

Of the faults behind the known bugs, these were not tried: leaked retired keys, recoveries from stores or from a damaged sole copy, a recovery after one with a loss, narrow lines, full disks and registers, kafkajs and upgrades.

## Leads

- By the code, `offsetAt`, `receiptsFrom` and a start at the end share the mistake of CORE-1601.
- The shares of note 2 should be compared again on nodes that are quite idle.
- On starved cores, a wiped node of four took 76 s to vote again under load, and at times gained only about 20 batches a second. Its keys changed meanwhile, and it has no control.
- Trees of more than five groups, thousands of partitions under overlapping faults, and recoveries that are themselves hit by such faults were not run.
