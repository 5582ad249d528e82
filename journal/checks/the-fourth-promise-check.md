# The fourth promise check

This repeats [the third check](the-third-promise-check.md) of the same 116 promises, with new seeds. The harness is kept outside this repository. It starts every node as a process of its own,
records all that clients send and get back while nodes fail under load, and judges the record with a checker that uses no code of the project. Its tester wrote none of the fixes.

**In 34 finished runs, with 3,276,501 acknowledged messages, 12,508,286 deliveries and 277 killed nodes, no acknowledged message was doubled, altered or reordered,
and none was lost but those that `loss` gives up on purpose. Of these runs 7 [failed](#what-failed): three over Kafka producers after a recovery, one over a known issue, two as the machine's clock jumped, and one by a new script's mistake.** Of the promises, 70 held, 40 held in the part that was checked, 4 were broken and 2 were not checked.
There were also 8 runs of the project's own storms and fault workloads, which its own checker judges.

The code changed while the check ran, so each run has its commit. The final code is 1180f319. Its broker is that of c5304c0f, and its gateway and library have a few more fixes. Few runs were made on it, because the machine stood still for 8 of the last 20 minutes.

These scenarios were not run at all, for want of time and cores: `selftest`, `crashes`, `network`, `liars`, `governs`, `amnesia`, `gray`, `shares`, `newcomer`, `sleeper`, `quiet`, `changes`, `chaos`, `bulk`, `ten`, `coup`.

## The harness

No limit, timing or workload of an earlier scenario was changed. Seven new ones ask directly for promises that the third check did not reach. They have four members, and few seeds.

| New scenario | What happens |
|---|---|
| `library` | Shapes of messages, `sendTogether`, conflicts, gaps and forged positions, while the app's home lies and the power fails. A rogue app logs records that do not decode. |
| `gateways` | kcat and kafkajs, forged headers, receipts, a second gateway, logins, malformed requests and unsupported ones. |
| `rules` | Proposals with too few votes, forged votes and histories, secret topics, a revocation, a rate, a deletion and a retired authority key. |
| `room` | One credential uses up its publisher IDs, and gets them back. |
| `files` | Damaged receipts and exports before both verifiers, an altered folder, wrong folders, the HTTP port, strangers, and a sync that fails. |
| `fork` | Two members run twice from one copy of their disks, and certify two histories. |
| `guides` | The founding by the guide, the README's commands and sample, and `tally demo`. |

## The runs

Every run is listed, in the order in which they ended. None was repeated to make it pass: a scenario ran again only on a later commit, or after a mistake in a new script had been mended.
Runs had eight cores of a crowded machine, and the lighter ones shared theirs with another run. The wait is the longest for an acknowledgement while progress was promised.

| Commit | Scenario | Seed | Acknowledged | Wait | Nodes killed | Verdict |
|---|---|---|---|---|---|---|
| ab5d054f | `hiccups` | 93232 | 182,693 | 8 s |  | Held |
| ab5d054f | `fork` | 90911 |  |  |  | Held |
| ab5d054f | `clocks` | 83833 | 48,644 | 22 s | 7 | Held |
| ab5d054f | `files` | 85681 | 2,938 | 2 s |  | Held |
| ab5d054f | `full` | 88472 | 56,584 | 6 s | 2 | Held |
| ab5d054f | `rules` | 97508 |  |  |  | Did not finish. The new script misread a command's output, and used a wrong option |
| ab5d054f | `gateways` | 99428 | 1,992 | 1 s | 1 | Held |
| ab5d054f | `outages` | 78602 | 432,145 | 78 s | 7 | Held |
| ab5d054f | `library` | 97499 | 2,270 | 8 s | 8 | Held. It asked for `proveExtension` before there was a checkpoint, so that was not judged. The script now waits |
| ab5d054f | `guides` | 82212 |  |  |  | Held |
| ab5d054f | `overload` | 94024 | 1,113,520 | 49 s |  | Held |
| ab5d054f | `starve` | 83259 | 107,053 | 4 s | 7 | Held |
| ab5d054f | `rules` | 94357 | 5,444 | 1 s | 1 | Held |
| ab5d054f | `forgetful` | 92592 | 95,310 | 21 s | 16 | **Failed:** `P8_NOT_RESUMED(kafka:kafka)=4, PATIENT_PUBLISHER_GOT_KAFKA(kafka:kafka)=810` |
| ab5d054f | `room` | 84087 |  |  |  | Did not finish. The new script misread a unit in its last step. Its three earlier checks held |
| ab5d054f | `narrow` | 78625 | 5,623 | 33 s | 1 | Held |
| ab5d054f | `library` | 81095 | 3,077 | 6 s | 5 | Held |
| ab5d054f | `commands` | 73123 | 69,490 | 16 s | 21 | Held |
| ab5d054f | `storm gateway` | 73651 | 148,700 |  |  | Held |
| ab5d054f | `storm roster` | 92609 | 18,268 |  |  | Held |
| ab5d054f | `storm outages` | 101479 | 119,556 |  |  | Held |
| ab5d054f | `storm recovery` | 72016 | 50,535 |  |  | Held |
| ab5d054f | `storm gray` | 76071 | 104,686 |  |  | Held |
| ab5d054f | `bench power-cuts` | the file's |  |  |  | Held. The cores were overloaded, and 560 messages were dropped before the library took them |
| 9d812662 | `recovery` | 99848 | 135,960 | 15 s | 24 | **Failed:** `PATIENT_PUBLISHER_GOT_KAFKA(kafka:kafka)=462` |
| 9d812662 | `expiry` | 84563 | 66,271 | 36 s | 7 | Held |
| 5d46f251 | `loss trims=1` | 80137 | 135,344 | 3 s | 11 | Held |
| 5d46f251 | `bench lies-and-expiry` | the file's |  |  |  | Held. The cores were overloaded, and 4,350 messages had no answer at its end |
| 5d46f251 | `bench pile-up` | the file's |  |  |  | Held |
| 5d46f251 | `hole` | 85750 | 2,584 | 1 s |  | Held |
| 5d46f251 | `dates` | 101937 | 3,597 |  |  | **Failed:** `P8_NOT_RESUMED(jobs:long)=1` |
| 5d46f251 | `rotten` | 76854 | 18,612 | 2 s |  | Held |
| 5d46f251 | `groups` | 82589 | 138,467 | 22 s | 20 | Held |
| c5304c0f | `brief` | 101243 | 730 |  | 1 | Held |
| c5304c0f | `gateways` | 73736 | 2,291 | 2 s | 1 | Held |
| c5304c0f | `forgetful` | 73376 | 87,314 | 13 s | 16 | Held |
| c5304c0f | `expiry` | 95508 | 68,119 | 31 s | 7 | Held |
| c5304c0f | `blackout` | 97895 | 28,100 |  | 28 | Held |
| c5304c0f | `library` | 98004 | 4,166 | 10 s | 17 | **Failed:** `C8_BROKEN=1`. The script asked too much: see below |
| c5304c0f | `disks` | 72609 | 289,993 | 24 s | 26 | **Failed:** `P3_GAP_BEFORE_RETENTION=5`. The machine's clock jumped: see below |
| c5304c0f | `liars` | 89521 |  |  |  | Did not finish. The whole machine stood still for 8 minutes, so it was stopped. The record was not judged |
| c5304c0f | `four light=1 rate=160 seconds=170 steps=muddle+muddle+backup` | 86150 | 22,159 | 14 s | 18 | **Failed:** `P3_GAP_BEFORE_RETENTION=6`. The machine stood still for 8 minutes in it, and its clock jumped: see below |
| 1180f319 | `renumber` | 94544 |  |  |  | Held |
| 1180f319 | `gateways` | 86972 | 2,756 | 3 s | 1 | Held |
| 1180f319 | `recovery` | 101134 | 143,255 | 21 s | 24 | **Failed:** `PATIENT_PUBLISHER_GOT_KAFKA(kafka:kafka)=922` |

## What failed

**`forgetful` and `recovery` (P8, K4, R2, R8).** Both have recoveries that lose nothing, and a gateway that is restarted again and again. At ab5d054f running Java producers then got only `UNKNOWN_SERVER_ERROR`, which is [NEW-KAFKA-46](../bugs/bug-new-kafka-46.md).
After its fix they go on, but first some of their records fail with that error: 462 of a producer that would have waited, at 9d812662, and 922 on the final code. That happened at each restart of the gateway, and also at a gateway that had lived through the recovery.
Those are the costs that the fixes of NEW-KAFKA-46 and [NEW-KAFKA-44](../bugs/bug-new-kafka-44.md) state, and they are open as [NEW-KAFKA-70](../bugs/bug-new-kafka-70.md). Nothing was lost or doubled.

At c5304c0f `forgetful` held, since only its producer with a short timeout met that error. That does not show that the failures are gone.

**`dates` (P8).** Jobs that date their own IDs get `ID_EXPIRED` in a partition that was dated ahead. That is the known issue [CHK-5](../bugs/bug-chk-5.md).

**`disks` and `four` (not counted against B6).** In `disks` five gaps came about 10 s after their last message, in a topic that keeps 15 s. The harness times its record by the monotonic clock, and the machine's date jumped 52 s ahead during that run.
The certified times jump by as much at that moment. So by every node's clock the messages had expired, which B6 allows. In `four` six gaps followed a jump of 58 s in the same way. Nothing else failed in either, and there was no time to repeat them.

**`library` (not counted against C8).** A skipped number got `OUTCOME_UNKNOWN`, where the new script expects `SEQUENCE_GAP`. One member of four was lying, and another had just been killed.
[The guide](../../docs/guides/client.md#publishing) gives that answer when no quorum can be asked. The message was not logged. The script was left as it is.

## The 116 promises

*Held* means only that these runs did not break it. Most races are met by chance, and each scenario had few seeds. A promise counts as broken if it broke at any of the commits above, even where that has since been fixed.
The verdicts are those of these runs alone. The README's [known issues](../../docs/known-issues.md), and the [bugs](../README.md#bugs) that other testers found meanwhile, break more promises in ways that no scenario provokes.

| ID | In short | Verdict | Where, and what was left out |
|---|---|---|---|
| P1 | An acknowledged message survives | Held | All. `loss` gives messages up on purpose, and loses none from before its backups. |
| P2 | All see the same log, in each publisher's order | Held | All. |
| P3 | Altered or missing data is rejected | Held | Wherever `tamper` or `stale` fired. |
| P4 | A retry is logged once | Held | All. |
| P5 | No acknowledgement without a quorum, and one member can be read | Held | Every outage without a quorum. |
| P6 | Liars cannot forge or censor | Held | `starve`, `library`, `brief`. No censored ID had only seconds to live. |
| P7 | A returning node catches up first | Held | Every run with an old or empty disk. |
| P8 | Publishing resumes unaided | **Broken** | `forgetful`, `recovery` and `dates`: see above. |
| P9 | Two members cannot exhaust the others | Held in part | Governance on disks that are said to be full, in `full`, and no node ran out of memory in `overload`. No attack on memory. |
| P10 | Topic and publisher are right | Held | Every delivery and receipt. |
| B1 | Two cannot alter the log uncaught | Held | Every run with liars. |
| B2 | Batches are chained and have five signers | Held in part | The signers. The links are seen only through the library. |
| B3 | Any one replica can be read and checked | Held | Every honest member was read back alone. |
| B4 | 400 topics, 6,000 partitions, 15,000 apps | Held in part | 6,000 partitions and 4,500 clients, in `outages` and `overload`. One machine does not carry 15,000. |
| B5 | 250,000 messages a second | Not checked | Seven nodes on one machine cannot carry that. |
| B6 | Nothing goes before its retention | Held in part | Retentions of seconds and minutes. Thirty days cannot be waited for. For `disks` and `four`, see above. |
| B7 | A pause does not stall healthy partitions | Held in part | `outages`: with two frozen and the nodes on four cores, all was within 2 s again 14 s after the thaw. Healthy partitions were not timed apart. |
| B8 | 2,000 subscribers verify three days | Not checked | That history does not fit one machine. |
| B9 | Trimming keeps the chain and caps the disk | Held in part | The chain. The disks' use was not measured. |
| B10 | Any crash costs only time | Held | Every run with kills, freezes or power cuts. |
| B11 | Safety does not depend on clocks | Held | `clocks`, and the other runs with wrong clocks. |
| B12 | Four members, ten, and several groups | Held in part | Four members, and two groups. Not ten members. |
| C1 | The default publisher retries through anything | Held | All. |
| C2 | Receipts verify offline | Held | A sample of each run. |
| C3 | A definite failure is not logged | Held | For the failures that occurred. `library` adds `BUFFER_FULL`, `TOO_LARGE`, conflicts and gaps. |
| C4 | `OVER_QUOTA` is not logged | Held | For the refusals that occurred. |
| C5 | An unknown outcome is logged at most once | Held in part | That `RECEIPT_EXPIRED` means logged is seen only where a subscriber got the message. |
| C6 | Every future completes | Held | All. |
| C7 | A named ID resumes and fences | Held | Every run with all kinds of client. |
| C8 | Resends, conflicts and gaps | Held | `library`, and resends in every run with all kinds of client. For one gap without a quorum, see above. |
| C9 | Values, keys, headers, compression | Held | `library`: 450 shapes of message, through a liar and power cuts. |
| C10 | `sendTogether` is consecutive | Held | `library`: 200 sets from four publishers, one of 4,096 messages. |
| C11 | Clients' memory is bounded | Held in part | A publisher without a quorum, in `library`. A subscriber's memory was not measured. |
| C12 | A subscriber gets everything | Held | All. |
| C13 | Every kind of start is right | Held | Every run with all kinds of client. |
| C14 | A position resumes, or gives `DIVERGED` | Held | Positions resume, and in `library` one of another history gives `DIVERGED`. |
| C15 | Pausing loses nothing | Held | Every run with all kinds of client. |
| C16 | Expiry is a proven gap | Held | The same. |
| C17 | Stale data is marked | Held | Every outage without a quorum. |
| C18 | Queries deny nothing acknowledged | Held | Every run with all kinds of client. |
| C19 | Registers have one winner | Held | Every run with all kinds of client. |
| C20 | Saved values are never stale | Held | The same. |
| C21 | No honest member is called a liar | Held | All. |
| C22 | No refusal on the word of two | Held | Every run with liars, and `rules`. |
| C23 | An undecodable record stops nobody | Held | `library`: six malformed records, read natively and through the gateway. |
| C24 | `proveExtension` | Held | `library`: true positions were proven, and forged ones refused. |
| C25 | Clients follow the roster | Held | `forgetful`, `commands`, and the storm `roster`. |
| C26 | Certified time | Held in part | It never fell. `library` compared it with a right clock only. |
| K1 | Java, kcat and kafkajs work | Held | Java under faults. kcat and kafkajs only briefly, in `gateways`. |
| K2 | An acknowledged offset is never wrong | Held in part | Kafka's Java client only. |
| K3 | Idempotent producers log once | Held in part | The same, through killed gateways; `renumber`. |
| K4 | Producers go on unaided | **Broken** | `forgetful` and `recovery`: see above. |
| K5 | Errors say what was logged | Held in part | No answer led to a double. Each error's meaning was not judged. |
| K6 | Consumers miss nothing | Held in part | Kafka's Java client only. |
| K7 | The three headers are true | Held | `gateways`, with headers forged by both kinds of sender. |
| K8 | Commits are kept | Held in part | Through restarts, not for 30 days. |
| K9 | Groups and native readers share offsets | Held in part | Both directions, in `gateways`. Not the fencing of a running reader. |
| K10 | One gateway for an app | Held | `gateways`: a second one is refused, and takes over from a frozen one, which exits. |
| K11 | `__receipts` | Held | `gateways`, and the storm `gateway`. |
| K12 | Logins away from loopback | Held | `gateways`: five wrong ways in, and two users. |
| K13 | Nobody brings the gateway down | Held in part | 3,000 malformed requests. No user attacked another's share. |
| K14 | What is unsupported is refused | Held | `gateways`: nine kinds of request. |
| G1 | Two members decide nothing | Held in part | `rules`: deletion, retention, access and a limit stayed open with two approvals of four. Not the roster. |
| G2 | Only authorities vote | Held | `rules`: a stranger's key, a replayed vote and altered ones. |
| G3 | A proposal takes effect as approved | Held | `rules`: approval, rejection and expiry. |
| G4 | No message without the right | Held in part | Refusals in `rules`. No leader smuggled one in. |
| G5 | Revocation | Held in part | `rules`: the refusal, and the end of a live subscription. Not the IDs. |
| G6 | Unreadable topics stay secret | Held | `rules`: messages, receipts, exports and a live subscription. |
| G7 | Namespaces | Held | `rules`. |
| G8 | Deleted topics | Held in part | `rules` and `commands`: messages, name and receipts. The space was not measured. |
| G9 | A member at its share waits alone | Held in part | An app's rate, in `rules`. Not a share of the disks. |
| G10 | The shares fit the disk | Held in part | Their sum is half of the stated disk. No run fills them, which takes more disk than the machine had. |
| G11 | One credential cannot use up its member's room | Held in part | Publisher IDs, in `room`. Not connections or the governance log. |
| G12 | Expired IDs give room back | Held | `room`: room was back 120 s after the expiry, and the old ID was refused. |
| G13 | Keys, machines and members change | Held in part | Node keys, an authority key in `rules`, and a member in the storm `roster`. |
| G14 | Retired keys are worthless | Held in part | A retired authority key, in `rules`. The lying node cannot use retired node keys. |
| G15 | A newcomer inherits nothing | Held in part | Each message names the right holder of the seat, in the storm `roster`. Not rights or blame. |
| G16 | `proposal verify` | Held | `rules`: the true history, and six altered ones. |
| G17 | Groups | Held in part | Two groups under faults, in `groups`. None was added. |
| E1 | `tally verify` | Held | `files`: 16 sound files, over 3,600 damaged ones, and a foreign roster. |
| E2 | The second verifier agrees | Held | The same files. Not in a browser. |
| E3 | No sender can disown a checked message | Held in part | Honest senders only, in `files`. No rogue app wrote to such a topic. |
| E4 | Exports | Held | `files`, `commands`. |
| E5 | Auditing a folder | Held | Sound folders, and in `files` an altered one. The audit changed nothing. |
| E6 | Auditing the members | Held | Sound members, and the two histories of `fork`. |
| E7 | No honest member is named | Held | All. |
| E8 | Equivocation is named | Held in part | Honest nodes named the liars. Not that every member got the evidence. |
| E9 | A fork names three | Held | `fork`, with two of four members. Both were named, and no other. |
| E10 | Honest messages are not rejected | Held | All. |
| E11 | `tally anchor` | Held | `commands`, and the storm `roster`. |
| O1 | No node ends without cause | Held | All. |
| O2 | A node restarts after a power cut | Held | Every run with power cuts. |
| O3 | Rolling restarts | Held | `hiccups`: seven restarts in turn. |
| O4 | Rebuilding | Held | Every run with an old or empty disk. |
| O5 | Damaged files are mended | Held | `disks`, `hole`, `rotten`. |
| O6 | Full disks | Held in part | `full`. The nodes were only told that space was short. |
| O7 | A failed write stops the node | Held | `files`: a node whose syncs fail stops, and the publish that needed its vote is not acknowledged. |
| O8 | Overload only delays | Held | `overload`, `starve`. |
| O9 | `tally status` | Held in part | With and without a quorum. No liar feigned health. |
| O10 | Health reports | Held in part | `/health`, `/ready` and `tally doctor` with and without a quorum, in `files`. Not the alerts or the console. |
| O11 | Only credentials connect | Held in part | 200 strangers got no data, in `files`. No connection was altered on the way. |
| O12 | Wrong data folders are refused | Held in part | `files`: another node's folder, one in use, a foreign roster and a wrong key. Not another version. |
| O13 | Founding by the guide | Held | `guides`, with four members in folders of one machine. |
| O14 | The HTTP port | Held in part | `files`: another address, a foreign `Host`, and requests to change. Not the console's rendering or access lists. |
| O15 | `tally publish` | Held | `commands`, `files`. |
| O16 | `tally subscribe` | Held in part | `commands`. No gap occurred. |
| O17 | The README's commands | Held | `guides`. |
| R1 | Too few votes: readable, nothing acknowledged | Held | `forgetful`, `recovery`. |
| R2 | Five members can recover | **Broken** | Kafka producers did not go on, in `forgetful`, or only after failures. Every recovery resumed publishing. |
| R3 | Nothing that an honest member holds is lost | Held | Every recovery that gave up no member. |
| R4 | Two cannot steer or prevent a recovery | Held in part | Two liars could not prevent one, in the storm `recovery`. No forged report. |
| R5 | A node that has reported does not vote | Held in part | In the step `muddle` of `four`, nodes reported under load and ran on, and nothing was lost. |
| R6 | Losses are printed and listed | Held in part | `sign` printed the loss that a receipt proved, in `loss`. The list in the log was not read. |
| R7 | No subscriber crosses a loss in silence | Held | `loss`, for running and new readers. |
| R8 | Unacknowledged messages survive a recovery | **Broken** | Kafka records failed in `recovery`, instead of being retried. It held for the library. |
| R9 | Old receipts name the right topic | Held | `loss`. |
