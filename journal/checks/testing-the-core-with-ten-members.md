# The core at 7e97db113

A model that had not written the code tested the nodes. No recorded run lost, doubled, altered or forked an acknowledged message. Two bugs showed in separate scripts with four members. Much of the hour was lost to interruptions, so no later commit was tested.

| ID | What happens | It takes | Runs |
|---|---|---|---|
| CORE-702 | Restored folders pass for the latest, and acknowledged offsets go to other messages. | All members restore under running nodes, against the guide, and then kill them | It showed twice in two runs, and the control passed. With SIGTERM the group halted. |
| CORE-701 | A node is ready although its store lacks older history, or all of it. | Lost objects and a restart, with or without the disk | It showed once in each of three forms, and the control passed. |

## The recorded runs

The rig and the checker are an earlier tester's, and the checker shares no code with the product. They were extended to four and ten members, and with new faults. No rule for the record was added, and the planted errors were not run again. Clocks and free space were faked for single processes by a preloaded library, so no real disk was filled. Liars are the project's faulty node, and so are all nodes in runs with power cuts.

| Seed | Exchange | Faults | Sent | Acknowledged | Delivered | Longest wait | Verdict |
|---|---|---|---|---|---|---|---|
| 701001 | Seven members, two groups, cold history | New keys, a new machine, absent stores, a lengthened retention, backups without marks, a severed group, clocks 20 years off, group 0 down, a kill of all | 78,113 | 76,896 | 386,832 | 38 s | Incomplete. See note 1. |
| 701002 | Seven, cold history | Three members change keys and addresses while a fourth sleeps and returns empty with the founding roster; clocks in 1970 and 2327; a burst of 150 MB with a full disk and a kill of all; a lost index | 45,232 | 45,163 | 400,897 | 15 s | It held. |
| 701004 | Seven, two liars, power cuts | Crashes, growth, new keys, gateways' takeovers, a kill of all, a revocation, a recovery, a leap of all clocks, a split | 30,465 | 29,684 | 219,837 | 10 s | It held. |
| 710003 | Ten, three liars, power cuts | A kill of all, crashes, new keys, a freeze, a split, clocks days off, a revocation | 20,210 | 19,405 | 172,475 | 9 s | It held. |
| 704001 | Four, cold history | It was stopped in its first step. | | | | | Void: the rig named a fifth member. |
| 704002 | Four, cold history | Chains of faults on one machine: a full disk, lost and rotten files, a lost index, an empty folder, a spoiled and a rolled-back store | 43,497 | 43,491 | 104,804 | 3 s | Incomplete. See note 2. |

1. It reached the limit of ten minutes during the last read of each member. The checker reported P1 115 times for that unfinished read, and O1, K13 and the harness for processes that the limit had interrupted. No other rule broke. It was not run again, so it does not show P1 for two groups.
2. The tester stopped it under load in its sixth chain, to free the cores. The checker reported five unfinished sends (C6) and 22 unfinished reads (C12), which that explains. No other rule broke. Five chains ended with a folder that passed the audit. After one, with spoiled objects, the node was ready before it had found the rot, and the next audit passed.

## Promise by promise

- **Judged in complete runs of seven, and held.** P1, P2, P3, P4, P6, P8, P10, B2, B6, C1, C2, C3, C6, C12, C13, C14, C16, C18, C19, C20, C21, C22, C24, C30, C31, C32, C37, C41, C42, K2, K3, K4, K6, K8, K22, K29, G4, G13, E7, E10, O1, O4, R2 and R3.
- **Judged in part.** For P5 and R1, only that nothing is acknowledged without a quorum. For C7 and C8, numbers and resends, but no fencing or conflicts. For C9, the bytes and the key's hash. For C26, only that time never falls. For K21, one case. For O3, the exit code. For O5, O6, O8, O33 and H4, that the node recovers and passes the audit. For E5, E6, G21, G28, G33, O9, O35, R6 and X6, only that the commands succeed. For B12, ten members in full, and four members and two groups only in incomplete runs. For P7, B1, B3, B10, B11, B13, B15, C5, C15, C25, G23, G34, H1, H5 and X2, only their effect on the promises above. G31 held in the incomplete run 701001.
- **Broken outside the record.** R10 and R12, and with them P1 and P2, by CORE-702. O10 and O25 by CORE-701.
- **Not judged.** P9, B4, B5, B7 to B9, B14, B16 to B20, C4, C10, C11, C17, C23, C27 to C29, C33 to C36, C38 to C40, C43 to C52, all of U, and the rest of K, G, E, O, R, H and X.
- **Faults behind known bugs that were not tried.** Recoveries with a loss or from backups, leaked retired keys, many small leaps, slow lines, full registers, full stores, hung disks, kafkajs and upgrades.

## One other run

Four members kept 170 MB in 615 partitions in a bucket on loopback, which answered after 60 ms. A reader from a time got all 2,400 messages of 600 partitions in 77 s, and left each of the four honest members as stale on the way. A reader from an offset exited 0, and its count was not checked. A wiped node without cold history had fetched only 95 MiB after 120 s, and did not yet vote.

## Leads

- That rebuild ran at under 1 MiB a second, on shared cores, and has no control. `HistoryServer.answer` reads a query's partitions one after another, and each peer has one line for cold reads. At that rate a newcomer might never catch up.
- The list of damage is only in memory, so a restart seems to forget rot that has not been repaired until the scrub comes round again.
- By the code, a change of the roster stops a node whose keys lie on a full volume, although its data folder has room.
- Nodes that share a full bucket may take the room of each other's reserve.
