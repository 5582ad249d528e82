# The fifth promise check

This repeats [the fourth check](the-fourth-promise-check.md) of the same 116 promises. The harness is kept outside this repository. It starts every node as a process of its own,
records all that clients send and get back while nodes fail under load, and judges the record with a checker that uses no code of the project. Its tester wrote none of the fixes.

**In 47 runs, with 4,482,705 acknowledged messages and 485 killed nodes, no acknowledged message was doubled, altered or reordered, and none was lost but those that `loss` gives up on purpose.
Of these runs 12 [failed](#what-failed). They show one new bug, in which Kafka producers wait for minutes after a recovery, and three known ones. The new one is fixed. One long stall was not explained.**
Of the promises, 60 held, 42 held in the part that was checked, 4 were broken and 10 were not checked.

The code changed while the check ran, so each run has its commit. All 18 scenarios of the harness ran, but only the last runs are on 8b610a17, which has the fix of the new bug.

## The harness

No limit, timing or workload of its 18 scenarios was changed. Its checker was changed in one place, which is explained [below](#what-failed). The fourth check's further scenarios were not kept, so these were written anew. Their options give the number of members, if it is not seven.

| Scenario | What happens |
|---|---|
| `wander` | Faults in a random order, while `tally` creates topics and publishes to them. At the end those are read, exported, audited and verified. `light=1` leaves out Kafka's clients, and `foreign=1` adds kcat and kafkajs. |
| Its steps | `rotate` and `machine` change a node's keys, and then a disk is lost. `torn` cuts the power during a rebuild. `beyond` and `follower` are recoveries. In `muddle` nodes report under load and run on, and in `mistake` only one does. |
| `loss` | A quorum restores backups and recovers without the last member, which then comes back with the lost messages. |
| `backlog` | Two Java producers live through an outage, a restart of the gateway and a recovery. |
| `jump` | Every process's date jumps 52 s ahead, and the checker is not told. |
| `files`, `rules`, `gateways`, `library` | They ask directly for promises about evidence, governance, the gateway and the library. |

## The runs

Every run is listed, in the order in which they ended. A scenario ran again only to confirm a failure, on a later commit, or after a mistake in a new script had been mended.
Runs on 54de1298 shared eight cores with a second run, as did the start of the first `backlog` and the second `recovery`. Later ones had eight cores of their own, or with four members six that were lightly shared. The wait is the longest for an acknowledgement of the library's publishers while progress was promised. Its limit is 60 s, or 180 s in `outages`, `overload` and `starve`.

| Commit | Scenario | Seed | Acknowledged | Wait | Nodes killed | Verdict |
|---|---|---|---|---|---|---|
| 54de1298 | `disks` | 72609 | 249,408 | 15 s | 26 | Held |
| 54de1298 | `selftest` | 51101 | 23,653 | 8 s |  | Held. All 20 errors that were planted in its record were caught |
| 54de1298 | `wander members=4 light=1 rate=160 steps=muddle+muddle+backup` | 86150 | 38,294 | 11 s | 15 | Held |
| 54de1298 | `jump members=4` | 53001 | 9,499 | 3 s |  | **Failed:** `P3_GAP_BEFORE_RETENTION=2`. That is what it was meant to show |
| 54de1298 | `crashes` | 51202 | 191,276 | 34 s | 37 | **Failed:** `P8_SHORT_IDS_NOT_RESUMED(jobs:tight)=1`. The checker was out of date |
| 54de1298 | `wander members=4 light=1 rate=100 steps=rotate+machine+disk+mistake+torn+crash` | 53002 | 24,503 | 4 s | 15 | Held |
| 54de1298 | `network` | 51303 | 177,662 | 8 s |  | **Failed:** `P8_SHORT_IDS_NOT_RESUMED(jobs:tight)=2`. The same |
| 54de1298 | `loss members=4` | 53003 | 1,185 | 1 s | 5 | **Failed:** `C12_BROKEN=1, LIVENESS_UNDELIVERED=583, R7_BROKEN=1`. Three mistakes of the new script |
| 54de1298 | `liars` | 51404 | 194,501 | 21 s | 17 | Held |
| 54de1298 | `wander members=4 groups=2 light=1 rate=100 steps=rotate+follower+disk+crash+backup+split` | 53004 | 45,397 | 30 s | 28 | Held |
| 54de1298 | `governs` | 51505 | 244,502 | 53 s | 9 | Held |
| 54de1298 | `files members=4` | 53005 | 3,930 | 1 s |  | Held |
| 54de1298 | `rules members=4` | 53006 | 10,180 | 11 s | 5 | Held |
| 54de1298 | `recovery` | 51606 | 189,994 | 90 s | 24 | **Failed:** `LIVENESS_LATE_DELIVERY=1, P8_STALL(pub:long)=23569, P8_STALL(pub:short)=7188, P8_STALL(rare:rare)=914, PATIENT_PUBLISHER_GOT_KAFKA(kafka:kafka)=2128` |
| 54de1298 | `gateways members=4` | 53007 | 2,911 | 2 s |  | Held |
| 54de1298 | `library members=4` | 53008 | 2,175 | 15 s | 12 | **Failed:** `C9_BROKEN=432`. The new script compared arrays by identity |
| 54de1298 | `hiccups` | 51707 | 188,672 | 14 s |  | Held |
| 3ccd757f | `backlog members=4` | 53020 | 1,548 |  | 4 | **Failed:** `P8_STALL(kafka)=1` |
| 3ccd757f | `backlog members=4 outage=25` | 53021 | 684 |  | 4 | Held. But the last records waited 67 s, which its limits do not catch |
| 3ccd757f | `recovery` | 51606 | 167,771 | 19 s | 24 | **Failed:** `LIVENESS_NEVER_ANSWERED(kafka:kafka)=40, LIVENESS_STUCK=1, PATIENT_PUBLISHER_GOT_KAFKA(kafka:kafka)=2888` |
| 3ccd757f | `backlog members=4 recovers=0` | 53022 | 862 |  | 4 | Held. The control, with no recovery |
| 3ccd757f | `library members=4` | 53012 | 1,921 | 8 s | 12 | Held |
| 3ccd757f | `expiry` | 51808 | 61,488 | 20 s | 7 | Held |
| 3ccd757f | `clocks` | 51909 | 44,724 | 15 s | 7 | Held |
| 3ccd757f | `wander members=4 rate=150 foreign=1 steps=crash+freeze+gateway+split+disk+rotate+gateway` | 53009 | 52,118 | 19 s | 8 | Held |
| 3ccd757f | `full` | 52010 | 55,144 | 7 s | 2 | Held |
| 3ccd757f | `blackout` | 52111 | 24,349 |  | 28 | Held |
| 3ccd757f | `dates` | 52212 | 3,878 |  |  | **Failed:** `P8_NOT_RESUMED(jobs:long)=1` |
| 3ccd757f | `loss members=4` | 53013 | 1,264 | 2 s | 5 | Held |
| 8f5ed160 | `loss members=4` | 54102 | 1,230 | 2 s | 5 | Held |
| 8f5ed160 | `recovery` | 54101 | 119,750 | 13 s | 24 | **Failed:** `PATIENT_PUBLISHER_GOT_KAFKA(kafka:kafka)=2112` |
| 8f5ed160 | `brief` | 52313 | 732 |  | 1 | Held |
| 8f5ed160 | `renumber` | 52414 |  |  |  | Held |
| 8f5ed160 | `outages` | 52515 | 493,747 | 91 s | 7 | Held |
| 8f5ed160 | `wander members=4 light=1 rate=100 steps=beyond+rotate+muddle+torn+machine+absent` | 53014 | 39,233 | 11 s | 27 | Held |
| 8f5ed160 | `overload` | 52616 | 1,149,938 | 48 s |  | Held |
| 8f5ed160 | `wander members=4 groups=2 light=1 rate=80 steps=follower+crash+follower+disk` | 54103 | 18,803 | 12 s | 23 | Held |
| 8b610a17 | `recovery` | 51606 | 122,710 | 13 s | 24 | **Failed:** `PATIENT_PUBLISHER_GOT_KAFKA(kafka:kafka)=585` |
| 8b610a17 | `backlog members=4` | 53020 | 844 |  | 4 | Held. But the producers had little waiting when the outage ended, so this shows less than `recovery` does |
| 8b610a17 | `starve` | 52717 | 111,348 | 7 s | 7 | Held |
| 8b610a17 | `selftest` | 55103 | 18,816 | 6 s |  | Held. The changed checker caught all 20 too |
| 8b610a17 | `loss members=4` | 55101 | 1,144 | 2 s | 5 | Held |
| 8b610a17 | `wander members=4 rate=100 foreign=1 commands=0 steps=beyond+gateway` | 55104 | 18,287 | 8 s | 6 | **Failed:** `PATIENT_PUBLISHER_GOT_KAFKA(kafkajs)=1` |
| 8b610a17 | `jump members=4 seconds=0` | 53011 | 10,034 | 3 s |  | Held. The control, with no jump |
| 8b610a17 | `crashes` | 51202 | 156,530 | 14 s | 37 | Held |
| 8b610a17 | `wander light=1 rate=200 lying=1 steps=beyond+disk+crash` | 55102 | 30,373 | 12 s | 17 | Held |
| 8b610a17 | `network` | 51303 | 175,693 | 14 s |  | Held |

### After the last fixes

A developer ran four scenarios with new seeds on 1f5efcf8, whose product code is final. Each had eight cores of its own. They are not in the totals above, and the other scenarios were not repeated.

| Scenario | Seed | Acknowledged | Wait | Nodes killed | Verdict |
|---|---|---|---|---|---|
| `recovery` | 61001 | 113,246 | 12 s | 24 | **Failed:** `PATIENT_PUBLISHER_GOT_KAFKA(kafka:kafka)=646`, which is NEW-KAFKA-70 |
| `disks` | 61002 | 238,074 | 15 s | 26 | Held |
| `liars` | 61003 | 204,715 | 13 s | 17 | Held |
| `hiccups` | 61004 | 166,627 | 5 s |  | Held |

## What failed

**Kafka producers wait for minutes after a recovery (P8, K4, R2).** This was new, and is [NEW-KAFKA-83](../bugs/bug-new-kafka-83.md). In `recovery` and `backlog` a Java producer got no acknowledgement for one to four minutes after the exchange was well again, and its requests timed out at the gateway.
Nothing was lost or doubled. The same outage without a recovery cost no such wait. After the fix, the longest such wait in `recovery` with the same seed was 19 s, across a restart of the gateway.

**Some Kafka records fail after a recovery (P8, K4, R2, R8).** That is `PATIENT_PUBLISHER_GOT_KAFKA` in `recovery`, and the known issue [NEW-KAFKA-70](../bugs/bug-new-kafka-70.md). It is still so on 8b610a17.
In `wander` one send of a kafkajs producer failed after a recovery, which fits [NEW-KAFKA-50](../bugs/bug-new-kafka-50.md). The script then restarted the producer, and it went on.

**A stall of 90 s in the first `recovery` is not settled.** After its second recovery five nodes were current, but changed leaders for over a minute and certified almost nothing, so the library's publishers waited too. That run shared its cores with another.
It did not come back in three later runs, two of them with the same seed. Nothing is known to have fixed it, and it is counted against P8.

**`dates` (P8).** Jobs that date their own IDs get `ID_EXPIRED` in a partition that was dated ahead. That is the known issue [CHK-5](../bugs/bug-chk-5.md).

**`jump` explains the fourth check's early gaps (not counted against B6).** `disks` held with the seed that had failed there, and so did a run like its `four`. The machine's date was watched, and did not jump.
A jump that is made on purpose gives the same `P3_GAP_BEFORE_RETENTION`, since by every node's clock the messages have then expired.

**`crashes` and `network` (not counted against P8).** Jobs had used up their budget of IDs in a partition, and were refused at once. The checker has always excused that, but knew it only as `OVER_QUOTA`.
The library now says `OUTCOME_UNKNOWN`, for which `isDueTo(OVER_QUOTA)` is true. The record shows 28 to 32 IDs in the last 130 s there, where the budget is 32. From `liars` on, the clients record that reason and the checker goes by it. A developer has read that change, and found that it excuses only the same refusals.

**The first `loss` and `library` (not counted).** `loss` took a log line for a message, looked for the wrong words in a right `DIVERGED`, and blamed a reader that it had killed itself. Both held once the scripts were mended.

## The 116 promises

*Held* means only that these runs did not break it. Most races are met by chance, and each scenario had few seeds. A promise counts as broken if it broke at any of the commits above.
The README's [known issues](../../docs/known-issues.md), and the [bugs](../README.md#bugs) that other testers found meanwhile, break more promises in ways that no scenario provokes.

| ID | In short | Verdict | Where, and what was left out |
|---|---|---|---|
| P1 | An acknowledged message survives | Held | All. `loss` gives messages up on purpose, and loses none from before its backups. |
| P2 | All see the same log, in each publisher's order | Held | All. |
| P3 | Altered or missing data is rejected | Held | Wherever `tamper` or `stale` fired. |
| P4 | A retry is logged once | Held | All. |
| P5 | No acknowledgement without a quorum, and one member can be read | Held | Every outage without a quorum. In `crashes` each member was read while cut off from all. |
| P6 | Liars cannot forge or censor | Held | `liars`, `brief`, `starve`. No censored ID had only seconds to live. |
| P7 | A returning node catches up first | Held | Every run with an old or empty disk. |
| P8 | Publishing resumes unaided | **Broken** | `recovery`, `backlog` and `dates`: see above. |
| P9 | Two members cannot exhaust the others | Held in part | Governance on disks that are said to be full, in `full`. No attack on memory. |
| P10 | Topic and publisher are right | Held | All. |
| B1 | Two cannot alter the log uncaught | Held | Every run with liars. |
| B2 | Batches are chained and have five signers | Held in part | The signers. The links are seen only through the library. |
| B3 | Any one replica can be read and checked | Held | Every honest member was read back alone. |
| B4 | 400 topics, 6,000 partitions, 15,000 apps | Held in part | 6,000 partitions and 4,500 clients, in `outages` and `overload`. |
| B5 | 250,000 messages a second | Not checked | Seven nodes on one machine cannot carry that. |
| B6 | Nothing goes before its retention | Held in part | Retentions of seconds and minutes. For `jump`, see above. |
| B7 | A pause does not stall healthy partitions | Held in part | `outages`. Healthy partitions were not timed apart. |
| B8 | 2,000 subscribers verify three days | Not checked | That history does not fit one machine. |
| B9 | Trimming keeps the chain and caps the disk | Held in part | The chain. The disks' use was not measured. |
| B10 | Any crash costs only time | Held | Every run with kills, freezes or power cuts. |
| B11 | Safety does not depend on clocks | Held | `network`, `clocks`, `expiry`. |
| B12 | Four members, ten, and several groups | Held in part | Four members, and two groups. Not ten members. |
| C1 | The default publisher retries through anything | Held | All. For its one long wait, see `recovery` above. |
| C2 | Receipts verify offline | Held | A sample of each run, and all of `tally publish` in `wander`, across changes of keys. |
| C3 | A definite failure is not logged | Held | For the failures that occurred. |
| C4 | `OVER_QUOTA` is not logged | Held in part | A publisher over its budget now gets `OUTCOME_UNKNOWN`, so no message failed with `OVER_QUOTA`. At least one such message was logged, once. |
| C5 | An unknown outcome is logged at most once | Held in part | That `RECEIPT_EXPIRED` means logged is seen only where a subscriber got the message. |
| C6 | Every future completes | Held | All. |
| C7 | A named ID resumes and fences | Held | Every run with all kinds of client. |
| C8 | Resends, conflicts and gaps | Held | `library`, through a liar and power cuts. |
| C9 | Values, keys, headers, compression | Held | `library`, through a liar and power cuts. |
| C10 | `sendTogether` is consecutive | Held | `library`, through a liar and power cuts. |
| C11 | Clients' memory is bounded | Not checked | No scenario measures it. |
| C12 | A subscriber gets everything | Held | All. |
| C13 | Every kind of start is right | Held | Every run with all kinds of client. |
| C14 | A position resumes, or gives `DIVERGED` | Held | Positions resume, and in `library` a forged one gives `DIVERGED`. |
| C15 | Pausing loses nothing | Held | Every run with all kinds of client. |
| C16 | Expiry is a proven gap | Held | Every run with all kinds of client. |
| C17 | Stale data is marked | Held | `crashes`. |
| C18 | Queries deny nothing acknowledged | Held | Every run with all kinds of client. |
| C19 | Registers have one winner | Held | Every run with all kinds of client. |
| C20 | Saved values are never stale | Held | Every run with all kinds of client. |
| C21 | No honest member is called a liar | Held | All. |
| C22 | No refusal on the word of two | Held | Every run with liars. |
| C23 | An undecodable record stops nobody | Not checked | No app logged such a record. |
| C24 | `proveExtension` | Held in part | One true position and one forged, in the first run of `library`. |
| C25 | Clients follow the roster | Held | `governs`, `wander`, `rules`. |
| C26 | Certified time | Held in part | It never fell. |
| K1 | Java, kcat and kafkajs work | Held | All three under faults, in `wander foreign=1`. |
| K2 | An acknowledged offset is never wrong | Held in part | Java's and kafkajs's offsets. Not kcat's. |
| K3 | Idempotent producers log once | Held in part | Through killed and frozen gateways, and `renumber`. kafkajs sent only records with keys. |
| K4 | Producers go on unaided | **Broken** | `recovery` and `backlog`: see above. |
| K5 | Errors say what was logged | Held in part | No answer led to a double. Each error's meaning was not judged. |
| K6 | Consumers miss nothing | Held | All three clients. |
| K7 | The three headers are true | Held | `gateways`, with headers forged by both kinds of sender. |
| K8 | Commits are kept | Held in part | Through restarts, not for 30 days. |
| K9 | Groups and native readers share offsets | Held in part | Both directions, in `gateways`. Not the fencing of a running reader. |
| K10 | One gateway for an app | Held | `gateways`: a second one is refused, and takes over from a frozen one, which exits. |
| K11 | `__receipts` | Held | `gateways`. |
| K12 | Logins away from loopback | Held in part | Only that it does not listen elsewhere without logins. |
| K13 | Nobody brings the gateway down | Held in part | 3,000 malformed requests. No user attacked another's share. |
| K14 | What is unsupported is refused | Held in part | Transactions, and writes to `__receipts`. |
| G1 | Two members decide nothing | Held in part | `governs` and `rules`: deletion, retention, access and a limit. Not the roster. |
| G2 | Only authorities vote | Held in part | `rules`: a stranger's key and altered votes. No replay. |
| G3 | A proposal takes effect as approved | Held in part | Approval and rejection. Not expiry. |
| G4 | No message without the right | Held | `governs`, where `smuggle` fired 73 times, and `rules`. Not across a recovery. |
| G5 | Revocation | Held in part | `governs` and `rules`: the refusal, and the end of a live subscription. Not the IDs. |
| G6 | Unreadable topics stay secret | Held | `rules`: messages, receipts, exports and a live subscription. No node lagged. |
| G7 | Namespaces | Held | `governs`, `rules`. |
| G8 | Deleted topics | Held in part | `rules`: messages, name and receipts. The space was not measured. |
| G9 | A member at its share waits alone | Not checked | No run reached a rate or filled a share. |
| G10 | The shares fit the disk | Not checked | No run reached a rate or filled a share. |
| G11 | One credential cannot use up its member's room | Held in part | An app used up its budget of IDs in most runs, and others went on. Not connections or the governance log. |
| G12 | Expired IDs give room back | Held in part | Room came back. The time was not measured. |
| G13 | Keys, machines and members change | Held | Node keys and machines in `governs` and `wander`, an authority key and a member in `rules`. |
| G14 | Retired keys are worthless | Held in part | A retired authority key and a leaver's app, in `rules`. Not retired node keys. |
| G15 | A newcomer inherits nothing | Held in part | `rules`: rights and messages. Not blame. |
| G16 | `proposal verify` | Held in part | The true history and six altered ones. No saved history was checked after a change of keys. |
| G17 | Groups | Held in part | Two groups under faults. None was added. |
| E1 | `tally verify` | Held | `files`: 13 sound files, 3,000 damaged ones, and a foreign roster. |
| E2 | The second verifier agrees | Held | The same files. Not in a browser. |
| E3 | No sender can disown a checked message | Held in part | Honest senders only. |
| E4 | Exports | Held | `files`, and each topic that `wander` created. |
| E5 | Auditing a folder | Held | Sound folders, and in `files` an altered one. The audit changed nothing. |
| E6 | Auditing the members | Held | Sound members, and in `loss` one on a lost branch. |
| E7 | No honest member is named | Held | All. |
| E8 | Equivocation is named | Held in part | Honest nodes named the liars. Not that every member got the evidence. |
| E9 | A fork names three | Not checked | No run forked. |
| E10 | Honest messages are not rejected | Held | All. |
| E11 | `tally anchor` | Held | `wander`, after changes of keys. In `loss` a lost receipt was refused. |
| O1 | No node ends without cause | Held | All. |
| O2 | A node restarts after a power cut | Held | Every run with power cuts. |
| O3 | Rolling restarts | Held | `hiccups`. |
| O4 | Rebuilding | Held | Every run with an old or empty disk. |
| O5 | Damaged files are mended | Held | `disks`. |
| O6 | Full disks | Held in part | `full`. The nodes were only told that space was short. |
| O7 | A failed write stops the node | Not checked | No write was made to fail. |
| O8 | Overload only delays | Held | `overload`, `starve`. |
| O9 | `tally status` | Held in part | With and without a quorum. No liar feigned health. |
| O10 | Health reports | Held in part | `/health` and `/ready`, in `files`. |
| O11 | Only credentials connect | Held in part | 200 strangers got no data, in `files`. |
| O12 | Wrong data folders are refused | Held in part | `files`: another node's folder, one in use, a foreign roster and a wrong key. Not another version. |
| O13 | Founding by the guide | Not checked | The project's own tests run the guides. |
| O14 | The HTTP port | Held in part | Only that requests to change are refused. |
| O15 | `tally publish` | Held in part | `wander`, `files`. Not input that is no text. |
| O16 | `tally subscribe` | Held in part | `loss`, `gateways`. No gap occurred. |
| O17 | The README's commands | Not checked | The project's own tests run the guides. |
| R1 | Too few votes: readable, nothing acknowledged | Held | `recovery`. |
| R2 | Five members can recover | **Broken** | Every recovery resumed publishing, but Kafka producers went on only after failures, and before NEW-KAFKA-83 was fixed after long waits. |
| R3 | Nothing that an honest member holds is lost | Held | Every recovery that gave up no member. In `loss`, `sign` refused until the member was named. |
| R4 | Two cannot steer or prevent a recovery | Held in part | Too few approvals enact nothing. In one `wander` a liar took part in a recovery. No forged report. |
| R5 | A node that has reported does not vote | Held in part | In `muddle` and `mistake`, nodes reported under load and ran on, and nothing was lost. |
| R6 | Losses are printed and listed | Held | `loss`: printed by `sign`, and listed. |
| R7 | No subscriber crosses a loss in silence | Held | `loss`, for running and new readers, with a member that still served the lost messages. |
| R8 | Unacknowledged messages survive a recovery | **Broken** | Kafka records failed in `recovery`, instead of being retried. It held for the library. |
| R9 | Old receipts name the right topic | Held | `loss`. |
