# The third promise check

This repeats [the second check](the-second-promise-check.md) of the same 116 promises, during the last fixes. The harness is kept outside this repository. It starts every node as a process of its own,
records all that clients send and get back while nodes fail under load, and judges the record with a checker that uses no code of the project. Two testers ran it, and neither wrote any of the fixes.

**In 46 finished runs, with 2,752,188 acknowledged messages, 15,350,677 deliveries and 588 killed nodes, no acknowledged message was doubled, altered or reordered,
and none was lost but those that `loss` gives up on purpose. Of these runs 8 failed: one by a mistake of the harness, and the others in five ways that concern progress or repair.** Of the promises, 39 held, 36 held in the part that was checked, 5 were broken and 36 were not checked.
[Other testers](#what-other-testers-found) broke more of them with scripts of their own, and some of those finds lost or doubled data.

The code changed while the check ran, so each run has its commit. Six ran on 0a2f7f10, which has the last fixes that were planned, and all six held: `groups`, `rotten`, `loss`, `crashes`, `liars` and `disks`.
These scenarios were not run at all, for want of time and cores: `hiccups`, `clocks`, `full`, `outages`, `overload`, `starve`, `forgetful`, `narrow`, `commands`.

## The harness

It was built anew on that of the first check, so it lacks the second's `relentless`, `distant`, `brim`, `siege`, `foreign` and `contracts`, and fewer promises were reached. No limit or timing of an earlier scenario was changed.
Where a run had a lower rate, fewer rounds or fewer members than the default, its options say so. `light=1` leaves out Kafka's clients.

| New scenario | What happens |
|---|---|
| `chaos`, `changes` | Faults in a random order: kills during a start, a stop or a rebuild, long absences, old backups, damaged files and wrong dates. `changes` adds changes of keys and machines, and recoveries. |
| `four`, `ten`, `groups`, `bulk` | The same with four members, with ten, with two groups, and with megabytes a second. |
| `loss`, `coup` | A quorum restores backups and recovers without those who hold more. Five recover without two liars. |
| `sleeper`, `quiet`, `newcomer` | A member or a group is off while all keys change. Faults meet an idle exchange. A group is added and a member replaced. |
| `gray`, `shares` | Hung disks, one-way cuts and silent deaths. An app outruns its member's share of the disks. |
| `hole`, `rotten` | A node loses a history file and its index. Blocks of its index are zeroed. |

## The runs

Every run is listed, in the order in which they ended. None was repeated to make it pass: a scenario ran again only to confirm a failure, or on a later commit. Most runs had eight cores, and those with four members or a plain load often had four. The wait is the longest for an acknowledgement while progress was promised.

| Commit | Scenario | Seed | Acknowledged | Wait | Nodes killed | Verdict |
|---|---|---|---|---|---|---|
| 3e3eefa7 | `selftest` | 12580 | 18,782 | 6 s |  | Held. All 20 errors that were planted in its record were caught |
| 3e3eefa7 | `four` | 47623 |  |  |  | Did not finish. A mistake in the new scenario ended it after 122 s, with no violation until then |
| 3e3eefa7 | `bulk` | 49158 | 65,835 | 13 s | 11 | Held |
| 3e3eefa7 | `loss members=4` | 34281 | 57,947 | 3 s | 6 | Held |
| 3e3eefa7 | `groups` | 51126 | 163,740 | 50 s | 8 | Held |
| 3e3eefa7 | `sleeper members=4` | 23050 | 29,788 | 9 s | 24 | Held |
| 3e3eefa7 | `newcomer` | 37793 | 56,511 | 19 s | 57 | Held |
| 3e3eefa7 | `four light=1 seconds=200 apart=14 steps=crash+stop+absent+disk+history+epoch+clock+backup+rotate` | 42432 | 46,855 | 14 s | 14 | Held |
| 3e3eefa7 | `loss members=4 after=5` | 28719 | 3,327 | 1 s | 6 | Held |
| 3e3eefa7 | `four light=1 rate=160 seconds=170 steps=muddle+muddle+backup` | 47951 | 27,363 | 11 s | 32 | Held |
| 3e3eefa7 | `hole` | 44173 | 2,544 | 1 s |  | **Failed:** `O5_NOT_MENDED=1` |
| 3e3eefa7 | `quiet members=4 rate=60` | 48783 | 4,232 | 4 s | 27 | Held |
| 3e3eefa7 | `hole index=1` | 52719 | 2,558 | 1 s |  | Held. The control |
| 3e3eefa7 | `gray` | 29231 | 16,953 | 6 s | 2 | Held |
| 3e3eefa7 | `hole` | 38579 | 2,538 | 2 s |  | **Failed:** `O5_NOT_MENDED=1` |
| 3e3eefa7 | `bulk mib=5 size=450000 power=1 seconds=150 steps=beyond+disk+rotate+history+backup` | 31781 | 42,531 | 12 s | 17 | Held |
| 96143ef9 | `shares` | 43021 | 16,062 | 7 s | 14 | Held |
| 96143ef9 | `four light=1 rate=100 wide=5000 seconds=170 steps=beyond+disk+rotate+crash` | 31402 | 24,703 | 20 s | 27 | Held |
| 96143ef9 | `loss members=4 rate=100 after=100 trims=1` | 46495 | 34,299 | 2 s | 6 | Held |
| 96143ef9 | `changes light=1 rate=100 lying=1 seconds=200` | 29064 | 17,818 | 18 s | 22 | Held |
| 96143ef9 | `sleeper members=4 groups=2 rate=50` | 47854 | 17,453 | 26 s | 33 | Held |
| 96143ef9 | `liars rate=300 rounds=6` | 27101 | 57,781 | 18 s | 9 | Held |
| 96143ef9 | `coup` | 46059 | 46,178 | 26 s | 7 | Held |
| 96143ef9 | `chaos members=4 light=1 rate=60 seconds=130 steps=delete+retention+machine+authority` | 41208 | 8,671 | 3 s | 1 | Held |
| 96143ef9 | `dates` | 44888 | 3,699 |  |  | **Failed:** `P8_NOT_RESUMED(jobs:long)=1` |
| 96143ef9 | `crashes rate=300 gap=4` | 23381 | 69,642 | 18 s | 39 | Held |
| 0ff2e265 | `hole` | 60611 | 2,531 | 1 s |  | Held |
| 0ff2e265 | `brief` | 60611 | 602 |  | 1 | Held |
| 96143ef9 | `ten light=1 rate=80 seconds=50` | 40269 | 8,060 | 22 s | 16 | Held |
| 0ff2e265 | `selftest` | 40716 | 17,937 | 4 s |  | Held. All 20 planted errors were caught |
| 006dbc91 | `expiry` | 35849 | 61,588 | 100 s | 7 | **Failed:** `P8_STALL(rare:rare)=1` |
| 08957ef8 | `disks` | 39096 | 240,858 | 14 s | 26 | **Failed:** `COMMAND_FAILED(audit)=1, P1_MEMBER_LACKS_ACKED=43757` |
| 08957ef8 | `governs` | 48137 | 121,670 | 17 s | 9 | Held |
| 08957ef8 | `rotten` | 33519 | 3,223 | 1 s |  | Held. The damage was noticed at the start, so the scenario was changed |
| 08957ef8 | `recovery` | 41425 | 105,931 | 9 s | 24 | **Failed:** `P8_NOT_RESUMED(kafka:kafka)=4, PATIENT_PUBLISHER_GOT_KAFKA(kafka:kafka)=3159` |
| 08957ef8 | `rotten` | 22974 | 18,289 | 1 s |  | **Failed:** `COMMAND_FAILED(audit)=1, P1_MEMBER_LACKS_ACKED=5091` |
| 08957ef8 | `amnesia` | 27602 | 144,710 | 5 s | 6 | Held |
| aa6db76c | `blackout` | 46505 | 25,065 |  | 28 | Held |
| fbe1c97c | `renumber` | 48048 |  |  |  | Held |
| fbe1c97c | `rotten restart=1` | 35151 | 18,186 | 2 s |  | **Failed:** `NODE_EXITED=1`. The node stopped once for its index and rebuilt it, as [NEW-DISKS-27](../bugs/bug-new-disks-27.md) intends. The scenario's mistake is explained below |
| fbe1c97c | `network` | 52197 | 181,055 | 11 s |  | Held |
| 0a2f7f10 | `groups` | 45898 | 164,746 | 29 s | 18 | Held |
| 0a2f7f10 | `rotten` | 22974 | 18,225 | 1 s |  | Held |
| 0a2f7f10 | `loss trims=1` | 21047 | 180,754 | 4 s | 11 | Held |
| 0a2f7f10 | `crashes` | 32876 | 177,982 | 27 s | 37 | Held |
| 0a2f7f10 | `liars` | 29337 | 200,961 | 14 s | 17 | Held |
| 0a2f7f10 | `disks` | 39096 | 222,005 | 13 s | 26 | Held |

## What failed

**`recovery` (P8, K4, R2).** The gateway was restarted during an outage that ended in a recovery, which lost nothing. For the remaining 155 s all 6,289 records of two running Java producers failed with `UNKNOWN_SERVER_ERROR`.
That came with the fix of [NEW-KAFKA-24](../bugs/bug-new-kafka-24.md): the producer keeps its ID, and the gateway doubts that ID for 15 minutes. It is open as [NEW-KAFKA-46](../bugs/bug-new-kafka-46.md), and `recovery` was not run again.

**`disks` and `rotten` (O5, B3).** A node with zeroed blocks in its index ran on as current, and mended nothing, since a repair needs the same blocks. Its readers were told of the damage, and the other members had everything.
Only a restart rebuilds the index. The node's log said so, but it did not stop by itself, as [CHK-6](../bugs/bug-chk-6.md) had assumed. Since [NEW-DISKS-27](../bugs/bug-new-disks-27.md) it stops, and the harness starts it again as a service manager would.
The harness has always allowed one such stop, for the very file that was spoiled, if the next start rebuilds the index. The new `rotten` did not tell it which file that was, so the first run after the fix failed. That was mended in the scenario.

**`expiry` (P8).** After an outage that outlasted its ID, with two liars, one message in an idle partition waited 100 s. It was then logged once. The limit of 60 s is the harness's own, and the earlier checks saw 37 s and 18 s. It is [NEW-PROGRESS-17](../bugs/bug-new-progress-17.md).
The likely cause is that its proof of absence needs a checkpoint, for which each leader gets 20 s, and a multiple of that after an outage. That was not proven, there was no time to repeat the run, and nothing was changed for it.

**`hole` (O5).** The repair went back one batch at a time. That is [NEW-DISKS-26](../bugs/bug-new-disks-26.md), and the scenario held after its fix.

**`dates` (P8).** Jobs that date their own IDs get `ID_EXPIRED` in a partition that was dated ahead. That is the known issue [CHK-5](../bugs/bug-chk-5.md).

## The 116 promises

*Held* means only that these runs did not break it. Most races are met by chance, and each scenario had few seeds. The verdict is that of the harness, and a promise counts as broken if it broke at any of the commits above, even where that has since been fixed. The last column has the bugs by which other testers broke the promise.
The README's [known issues](../../docs/known-issues.md) break some more in ways that no scenario provokes.

| ID | In short | Verdict | Where, and what was left out | Other testers |
|---|---|---|---|---|
| P1 | An acknowledged message survives | Held | All. `loss` gives messages up on purpose, and loses none from before its backups. | NEW-CORE-37, NEW-KAFKA-26 |
| P2 | All see the same log, in each publisher's order | Held | All. |  |
| P3 | Altered or missing data is rejected | Held | Wherever `tamper` or `stale` fired. |  |
| P4 | A retry is logged once | Held | All. |  |
| P5 | No acknowledgement without a quorum, and one member can be read | Held | `crashes`, `network`, and every outage without a quorum. |  |
| P6 | Liars cannot forge or censor | Held | `liars`. No censored ID had only seconds to live. |  |
| P7 | A returning node catches up first | Held | `disks`, `amnesia`, `four`, `bulk`, `sleeper`. |  |
| P8 | Publishing resumes unaided | **Broken** | `dates`, `expiry` and `recovery`: see above. | NEW-CLIENT-46, NEW-KAFKA-29 |
| P9 | Two members cannot exhaust the others | Held in part | A share of the disks, in `shares`. No attack on memory, and no full disk. |  |
| P10 | Topic and publisher are right | Held | Every delivery and receipt. |  |
| B1 | Two cannot alter the log uncaught | Held | `liars`, `coup`. |  |
| B2 | Batches are chained and have five signers | Held in part | The signers. The links are seen only through the library. |  |
| B3 | Any one replica can be read and checked | **Broken** | A member with a rotten index, in `disks` and `rotten`. It held in all other read-backs, and after the fix. |  |
| B4 | 400 topics, 6,000 partitions, 15,000 apps | Held in part | 5,000 partitions with four members, and few clients. |  |
| B5 | 250,000 messages a second | Not checked | Seven nodes on one machine cannot carry that. |  |
| B6 | Nothing goes before its retention | Held in part | Retentions of 1 to 66 s, and limits by size. | NEW-CORE-37 |
| B7 | A pause does not stall healthy partitions | Not checked | `outages` was not run. |  |
| B8 | 2,000 subscribers verify three days | Not checked | That history does not fit one machine. |  |
| B9 | Trimming keeps the chain and caps the disk | Held in part | The chain. The disks' use was not measured. |  |
| B10 | Any crash costs only time | Held | `crashes`, `network`, `gray`, `brief`, and kills during starts, stops and rebuilds. |  |
| B11 | Safety does not depend on clocks | Held | `network`, `expiry`, `quiet`, `dates`. |  |
| B12 | Four members, ten, and several groups | Held | Four members, two groups, and one short run of ten. | NEW-CORE-37 |
| C1 | The default publisher retries through anything | Held | All. In `expiry` it was late, but logged once. |  |
| C2 | Receipts verify offline | Held | A sample of each run. |  |
| C3 | A definite failure is not logged | Held | For the failures that occurred. | NEW-CLIENT-32, NEW-CLIENT-36 |
| C4 | `OVER_QUOTA` is not logged | Held | For the refusals that occurred. |  |
| C5 | An unknown outcome is logged at most once | Held in part | That `RECEIPT_EXPIRED` means logged is seen only where a subscriber got the message. | NEW-CLIENT-43 |
| C6 | Every future completes | Held | All. | NEW-CLIENT-46 |
| C7 | A named ID resumes and fences | Held | Every run with all kinds of client. | NEW-CLIENT-32 |
| C8 | Resends, conflicts and gaps | Held in part | Resends of the same bytes. No conflict or gap was sent. | NEW-CLIENT-35 |
| C9 | Values, keys, headers, compression | Not checked | No client of the harness varies them. |  |
| C10 | `sendTogether` is consecutive | Not checked | No client of the harness asks it. | NEW-CLIENT-38 |
| C11 | Clients' memory is bounded | Not checked | No scenario measures it. |  |
| C12 | A subscriber gets everything | Held | All. |  |
| C13 | Every kind of start is right | Held | Every run with all kinds of client. | NEW-CLIENT-37 |
| C14 | A position resumes, or gives `DIVERGED` | Held in part | Positions resume. `DIVERGED` only for running readers, in `loss`. |  |
| C15 | Pausing loses nothing | Held | Every run with all kinds of client. |  |
| C16 | Expiry is a proven gap | Held | The same. | NEW-CLIENT-44 |
| C17 | Stale data is marked | Held | `crashes`, `loss`. |  |
| C18 | Queries deny nothing acknowledged | Held | Every run with all kinds of client, and `blackout`. | NEW-OPERATOR-9 |
| C19 | Registers have one winner | Held | Every run with all kinds of client. | NEW-CLIENT-34, NEW-CLIENT-45 |
| C20 | Saved values are never stale | Held | The same. |  |
| C21 | No honest member is called a liar | Held | All. |  |
| C22 | No refusal on the word of two | Held | `liars`, `governs`. |  |
| C23 | An undecodable record stops nobody | Not checked | The public library cannot send one. |  |
| C24 | `proveExtension` | Not checked | No client of the harness asks it. | NEW-CLIENT-44 |
| C25 | Clients follow the roster | Held | `governs`, `sleeper`, `newcomer`. |  |
| C26 | Certified time | Held in part | It never fell. It was not compared with the clocks. |  |
| K1 | Java, kcat and kafkajs work | Held in part | Kafka's Java client only. | NEW-KAFKA-22 |
| K2 | An acknowledged offset is never wrong | Held in part | The same. | NEW-KAFKA-26, NEW-KAFKA-28 |
| K3 | Idempotent producers log once | Held in part | The same, through killed gateways; `renumber`. | NEW-KAFKA-20 |
| K4 | Producers go on unaided | **Broken** | `recovery`: see above. It held in `expiry`. | NEW-KAFKA-25, NEW-KAFKA-29, NEW-KAFKA-47 to -49 |
| K5 | Errors say what was logged | Held in part | No answer led to a double. Each error's meaning was not judged. | NEW-KAFKA-27 |
| K6 | Consumers miss nothing | Held in part | Kafka's Java client only. | NEW-KAFKA-22 |
| K7 | The three headers are true | Held in part | No header was forged. |  |
| K8 | Commits are kept | Held in part | Through restarts, not for 30 days. | NEW-KAFKA-21 |
| K9 | Groups and native readers share offsets | Not checked | No scenario has it. | NEW-CLIENT-39, NEW-KAFKA-45 |
| K10 | One gateway for an app | Not checked | No scenario has two gateways at once. |  |
| K11 | `__receipts` | Not checked | No scenario reads it. | NEW-KAFKA-28 |
| K12 | Logins away from loopback | Not checked | No scenario logs in. |  |
| K13 | Nobody brings the gateway down | Not checked | No scenario attacks the gateway. |  |
| K14 | What is unsupported is refused | Not checked | No scenario asks for it. | NEW-KAFKA-25 |
| G1 | Two members decide nothing | Held in part | Deletion and retention, in `governs`. |  |
| G2 | Only authorities vote | Not checked | No vote was forged or replayed. |  |
| G3 | A proposal takes effect as approved | Held in part | Taking effect. No rejection or expiry. | NEW-CORE-37 |
| G4 | No message without the right | Held in part | `governs`, but no leader smuggled one in. | NEW-CORE-38, NEW-OPERATOR-17 |
| G5 | Revocation | Held in part | The refusal, in `governs`. Not the connections or the IDs. | NEW-CORE-38, NEW-OPERATOR-17 |
| G6 | Unreadable topics stay secret | Not checked | No app asked for such a topic. |  |
| G7 | Namespaces | Held in part | The default right to publish, in `governs`. |  |
| G8 | Deleted topics | Not checked | One run deleted a topic, and judged neither its space nor its name. |  |
| G9 | A member at its share waits alone | Held in part | A share of the disks, in `shares`. Not rates. |  |
| G10 | The shares fit the disk | Not checked | No scenario fills them. |  |
| G11 | One credential cannot use up its member's room | Not checked | No scenario judges it. |  |
| G12 | Expired IDs give room back | Held in part | `expiry`, without timing it. |  |
| G13 | Keys, machines and members change | Held in part | Node keys in `governs` and others, a member in `newcomer`, and a machine and authority keys in `chaos`, those with no fault meanwhile. |  |
| G14 | Retired keys are worthless | Not checked | The lying node cannot use retired keys. |  |
| G15 | A newcomer inherits nothing | Held in part | Each message names the right holder of the seat, in `newcomer`. Not rights or blame. |  |
| G16 | `proposal verify` | Held in part | The true history only. |  |
| G17 | Groups | Held in part | A group was added in `newcomer`, and one was off in `sleeper`. |  |
| E1 | `tally verify` | Held in part | One sound receipt, in `loss`. |  |
| E2 | The second verifier agrees | Not checked | No scenario runs it. A tester compared the two: see below. |  |
| E3 | No sender can disown a checked message | Not checked | No rogue app wrote to such a topic. |  |
| E4 | Exports | Not checked | No scenario that was run exports. | NEW-CLIENT-29, NEW-OPERATOR-9 |
| E5 | Auditing a folder | Held in part | Sound folders only. |  |
| E6 | Auditing the members | Held in part | Sound members, and one with a rotten index, which it named. | NEW-OPERATOR-15 |
| E7 | No honest member is named | Held | All. |  |
| E8 | Equivocation is named | Held in part | Honest nodes named the liars. Not that every member got the evidence. |  |
| E9 | A fork names three | Not checked | No scenario has more than f liars. |  |
| E10 | Honest messages are not rejected | Held | All. |  |
| E11 | `tally anchor` | Not checked | No scenario that was run anchors. | NEW-CLIENT-33 |
| O1 | No node ends without cause | Held | All. |  |
| O2 | A node restarts after a power cut | Held | `crashes`, `blackout`, and kills during starts. |  |
| O3 | Rolling restarts | Held in part | The exit code. No rolling restart was timed. |  |
| O4 | Rebuilding | Held | `disks`, `amnesia`, `governs`, `sleeper`, `quiet`. |  |
| O5 | Damaged files are mended | **Broken** | `hole`, `disks` and `rotten`: see above. Both causes are fixed. Nothing damaged was served. |  |
| O6 | Full disks | Not checked | `full` was not run. |  |
| O7 | A failed write stops the node | Not checked | No scenario makes a write fail. |  |
| O8 | Overload only delays | Not checked | `overload` and `starve` were not run. |  |
| O9 | `tally status` | Held in part | With and without a quorum. No liar feigned health. | NEW-CORE-36, NEW-OPERATOR-10 |
| O10 | Health reports | Not checked | No scenario judges them. | NEW-CORE-36, NEW-OPERATOR-12, NEW-OPERATOR-13, NEW-OPERATOR-16 |
| O11 | Only credentials connect | Not checked | No stranger connected. |  |
| O12 | Wrong data folders are refused | Not checked | No scenario offers one. |  |
| O13 | Founding by the guide | Not checked | The exchanges were founded by `tally dev`. |  |
| O14 | The HTTP port | Not checked | No scenario judges it. |  |
| O15 | `tally publish` | Not checked | `commands` was not run. |  |
| O16 | `tally subscribe` | Not checked | The same. |  |
| O17 | The README's commands | Not checked | No scenario runs them, but for `tally dev`. |  |
| R1 | Too few votes: readable, nothing acknowledged | Held | `recovery`. |  |
| R2 | Five members can recover | **Broken** | Kafka producers did not go on, in `recovery`. Every recovery resumed publishing, also from one surviving disk. | NEW-OPERATOR-14 |
| R3 | Nothing that an honest member holds is lost | Held | `recovery`, `groups`, `sleeper`, `quiet`, `coup`. |  |
| R4 | Two cannot steer or prevent a recovery | Held in part | `coup`: two silent members and a second enactment. No forged report. |  |
| R5 | A node that has reported does not vote | Held in part | In the step `muddle`, nodes reported under load and ran on, and nothing was lost. |  |
| R6 | Losses are printed and listed | Held in part | `sign` printed the loss that a receipt proved. The list in the log was not read. |  |
| R7 | No subscriber crosses a loss in silence | Held | `loss`, for running and new readers, also while the lost log was the longer. |  |
| R8 | Unacknowledged messages survive a recovery | Held | `recovery`, `loss`. |  |
| R9 | Old receipts name the right topic | Held | `loss trims=1`. |  |

## What other testers found

They ran the unchanged programs as separate processes, mostly with four members and no liar. Each bug's page says what became of it.

| Area | What was run | Found |
|---|---|---|
| Kafka's clients | Four runs with Java, librdkafka and kafkajs, 227,000 records, and scripts for single cases | An acknowledged record was lost ([NEW-KAFKA-26](../bugs/bug-new-kafka-26.md)), one was doubled ([NEW-KAFKA-20](../bugs/bug-new-kafka-20.md)), and half of a refused batch was logged ([NEW-KAFKA-27](../bugs/bug-new-kafka-27.md), [NEW-CLIENT-38](../bugs/bug-new-client-38.md)). Commits were undone ([NEW-KAFKA-21](../bugs/bug-new-kafka-21.md), [NEW-CLIENT-39](../bugs/bug-new-client-39.md)). Clients were stuck or misled ([NEW-KAFKA-22](../bugs/bug-new-kafka-22.md), [NEW-KAFKA-25](../bugs/bug-new-kafka-25.md), [NEW-KAFKA-28](../bugs/bug-new-kafka-28.md)). The fixes of [NEW-KAFKA-22](../bugs/bug-new-kafka-22.md) and [NEW-KAFKA-20](../bugs/bug-new-kafka-20.md) ([NEW-KAFKA-29](../bugs/bug-new-kafka-29.md)) had bugs of their own. By reading: [NEW-KAFKA-42](../bugs/bug-new-kafka-42.md), [NEW-KAFKA-43](../bugs/bug-new-kafka-43.md). |
| The library | Three random runs with 72,000 acknowledgements. Both verifiers agreed on 28 real files and 3,897 damaged copies. | A refused message was logged ([NEW-CLIENT-32](../bugs/bug-new-client-32.md)), and two writers replaced one version ([NEW-CLIENT-34](../bugs/bug-new-client-34.md)). Wrong answers: [NEW-CLIENT-35](../bugs/bug-new-client-35.md), [NEW-CLIENT-36](../bugs/bug-new-client-36.md), [NEW-CLIENT-37](../bugs/bug-new-client-37.md). By reading: [NEW-CLIENT-40](../bugs/bug-new-client-40.md), [NEW-CLIENT-41](../bugs/bug-new-client-41.md). |
| The operators' commands | 63 procedures under light load, with 14 recoveries and about 81,000 messages | A group that came back trimmed messages too early ([NEW-CORE-37](../bugs/bug-new-core-37.md)), and logged a revoked app's ([NEW-CORE-38](../bugs/bug-new-core-38.md)). Exports were wrong ([NEW-CLIENT-29](../bugs/bug-new-client-29.md), [NEW-OPERATOR-9](../bugs/bug-new-operator-9.md)). So were `tally anchor` ([NEW-CLIENT-33](../bugs/bug-new-client-33.md)) and `tally status` ([NEW-CORE-36](../bugs/bug-new-core-36.md), [NEW-OPERATOR-10](../bugs/bug-new-operator-10.md), [NEW-OPERATOR-12](../bugs/bug-new-operator-12.md), [NEW-OPERATOR-13](../bugs/bug-new-operator-13.md)). |
| The library's fixes | 360 random stories of named IDs, 55,000 acknowledgements with overlapping processes, and 1,500 positions resumed across losses | After a loss, a message that was not logged was said to be ([NEW-CLIENT-43](../bugs/bug-new-client-43.md)), a write was overwritten unseen ([NEW-CLIENT-45](../bugs/bug-new-client-45.md)), and a live publisher got no answer ([NEW-CLIENT-46](../bugs/bug-new-client-46.md)). Two fixes gave false alarms ([NEW-CLIENT-44](../bugs/bug-new-client-44.md)). |
| The fixes of tools and storage | 41 exports under faults, four recoveries, nine rounds of holes, and about 55 damaged folders | The guide's steps for a late operator failed ([NEW-OPERATOR-14](../bugs/bug-new-operator-14.md)). A group on a lost branch looked healthy, and logged a revoked app's message ([NEW-OPERATOR-16](../bugs/bug-new-operator-16.md), [NEW-OPERATOR-17](../bugs/bug-new-operator-17.md)). Exports and audits ignored `--only-member` ([NEW-OPERATOR-15](../bugs/bug-new-operator-15.md)). |
| The gateway's fixes | Scripts for single cases, with kafkajs and Java | With no fault, the fix of [NEW-KAFKA-20](../bugs/bug-new-kafka-20.md) failed the sends of kafkajs producers that pause ([NEW-KAFKA-47](../bugs/bug-new-kafka-47.md), [NEW-KAFKA-48](../bugs/bug-new-kafka-48.md)). A reset of a group did not fence a native reader ([NEW-KAFKA-45](../bugs/bug-new-kafka-45.md)). The fix of [NEW-KAFKA-24](../bugs/bug-new-kafka-24.md) also failed producers that began after the recovery ([NEW-KAFKA-49](../bugs/bug-new-kafka-49.md)). |

## Leads that were left

- **Clients:** TLS and several users of a gateway, and kafkajs or librdkafka with several groups, changes of the roster, recoveries or outages of over 15 s.
- **Operations:** an upgrade across the changed format of the data folder, encrypted keys, the procedures beside active liars or full disks, and `tally status` when the member's share is used up.
- **Core:** a loss together with Kafka's clients, two groups or liars. Cuts inside a following group while group 0 is down. Disks that are really full, and retired keys.
- **Fixes that a second tester only read, or did not run:** NEW-CLIENT-22, -29, -30, -31 and -39 to -41, NEW-DISKS-24 and -25, NEW-OPERATOR-11 and NEW-PROGRESS-20. The library's other fixes were tried without liars, seven members or several groups.
