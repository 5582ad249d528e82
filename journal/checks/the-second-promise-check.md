# The second promise check

This repeats [the first check](the-promise-check-after-the-fixes.md) of the same 116 promises, after further fixes, and adds the faults that it lacked. The harness is kept outside this repository. It starts every node as a process of its own,
records all that clients send and get back while nodes fail under load, and judges the record with a checker that uses no code of the project. Whoever ran it wrote none of the fixes.

**In 41 finished runs, with 4,111,019 acknowledged messages, 19,090,794 deliveries, 24,773,481 messages read back from single members and 407 killed nodes, no acknowledged message was doubled, altered or reordered,
and none was lost but those that `loss` gives up on purpose. P8 is still broken in one known way.** Of the promises, 62 held, 44 held in the part that was checked, 1 is broken and 9 were not checked.

The last change to the product is in 6a06e9e8. There was not time to run all 33 scenarios on it, so the table gives each run's commit. 20 ran on that commit. These ran only on earlier ones: `overload`, `outages`, `expiry`, `amnesia`, `forgetful`, `groups`, `four`, `ten`, `relentless`, `distant`, `brim`, `siege`, `contracts`.

## What was added to the harness

No limit, rate or timing of an earlier scenario was changed.

| New scenario | What happens |
|---|---|
| `groups` | Two groups. Each is down in turn while two members lie in both. Disks are lost while topics are created, and then each group needs a recovery. |
| `four`, `ten` | Exchanges of those sizes. f members lie through a power cut, f lose their disks, and f + 1 freeze. |
| `loss` | Five members restore backups and recover without the two that hold more. Readers and a publisher run through it. The two then return with the lost batches, and new readers start at every member. |
| `coup` | A disk is lost while two liars withhold their votes. One reports an empty disk and the other a damaged file, and both lie on. The recovery is later enacted a second time. |
| `relentless` | Disks are lost while topics are created and keys change, beside one liar who never stops. |
| `distant` | Two members are about 125 and 250 ms from the rest. They miss a busy partition's traffic, one loses its disk, and they must then carry the quorum. The lying node adds the delay, as this kernel cannot. |
| `brim` | Each data folder is a file system of its own, in memory, which really runs out of room: two, and then all. Then every sync fails at three nodes. |
| `siege` | Two members flood their peers. Their apps offer gigabytes of large messages while there is no quorum, 40 readers never read, and strangers send junk to the ports. |
| `foreign` | kcat and kafkajs produce and consume in groups through killed gateways, outages, a change of keys and a recovery. |
| `contracts` | Twenty-two promises that one question settles, in whole or part, most of them asked while two members tamper. |

**The first check's changes to the harness were read again.** They weaken no check of safety. An answer may now lack nothing, where it could lack 2 s, and the check of returning members comes to the same bound as before.
A message that is refused for a budget may now be logged, but only because the library now calls its outcome unknown. One that fails with `OVER_QUOTA` still may not.
`amnesia` ends its two members' lies 20 s after each lost disk. That is right, because only four honest members then remember their votes, and P8 owes nothing. But it no longer shows that a node can rejoin while lies go on.
`relentless` shows that, with one liar, and excuses no wait for a lost disk.

## The runs

Every run is listed in order, each with a new seed and eight cores, and none was repeated to make it pass. The wait is the longest for an acknowledgement while progress was promised. Names in the faults' column are the lying node's faults, with the times that they fired.

| Commit | Scenario | Seed | Acknowledged | Wait | Faults | Verdict |
|---|---|---|---|---|---|---|
| 9eaaaac1 | `loss` | 52178 | 32,807 | 5 s | nodes killed 14, freezes 1, empty disks 2, old disks 5, recoveries 1 | **Failed** by reading its record: C6 (see below) |
| 9eaaaac1 | `groups` | 67714 | 88,644 | 28 s | nodes killed 32, empty disks 8, old disks 2, recoveries 2, gateways killed 6, `equivocate` 84,769, `tamper` 1,304, `stale` 11,734 | Held |
| 9eaaaac1 | `coup` | 68681 | 34,385 | 10 s | nodes killed 13, empty disks 1, old disks 2, recoveries 1, gateways killed 1, `equivocate` 39,423, `tamper` 1,552, `stale` 22,614, `withhold_votes` 5,490 | Held |
| 9eaaaac1 | `brim` | 72650 | 62,764 | 6 s | nodes killed 7, low disks 1, stops for a full or failed disk 9, gateways killed 4 | Held |
| 9eaaaac1 | `siege` | 79741 | 40,816 | 9 s | freezes 1, strangers' connections 22,610, gateways killed 3, `spam` 993,270, `strip_tags` 513, `forge` 573,171 | Held |
| 9eaaaac1 | `contracts` | 57859 | 10,748 | 2 s | freezes 1, `tamper` 17, `stale` 424 | Held |
| 9eaaaac1 | `foreign` | 50708 | 19,683 | 8 s | nodes killed 14, freezes 2, empty disks 3, recoveries 1, key changes 1, gateways killed 4, `equivocate` 119,537, `tamper` 335 | Held |
| 9eaaaac1 | `distant` | 60399 | 117,321 | 11 s | nodes killed 10, freezes 2, empty disks 1, gateways killed 4 | Held |
| 9eaaaac1 | `four` | 56244 | 48,112 | 7 s | nodes killed 5, freezes 2, empty disks 1, gateways killed 2, `drag` 9, `equivocate` 12,813, `tamper` 686, `partial_tags` 1,490 | Held |
| 9eaaaac1 | `ten` | 57008 | 43,200 | 13 s | nodes killed 13, freezes 2, empty disks 3, gateways killed 3, `equivocate` 45,952, `tamper` 1,213, `strip_tags` 751 | Held |
| 9eaaaac1 | `relentless` | 81913 | 63,953 | 3 s | nodes killed 4, empty disks 2, old disks 2, key changes 2, gateways killed 4, `equivocate` 132,087, `tamper` 3,899 | Held |
| 8ac4d743 | `dates` | 50014 | 3,928 |  | wrong clocks 1 | **Failed:** `P8_NOT_RESUMED(jobs:long)=1` |
| 8ac4d743 | `loss` | 56143 | 38,858 | 5 s | nodes killed 14, freezes 1, empty disks 2, old disks 5, recoveries 1 | Held |
| 8ac4d743 | `outages` | 79286 | 386,802 | 58 s | nodes killed 7, freezes 2 | Held |
| 8ac4d743 | `recovery` | 72279 | 108,751 | 10 s | nodes killed 24, empty disks 2, old disks 4, recoveries 2, gateways killed 4 | Held |
| 4b91ed6e | `renumber` | 56641 |  |  |  | Held |
| 36a1e25f | `expiry` | 71911 | 65,496 | 18 s | nodes killed 7, freezes 1, gateways killed 4, `lose_proposals` 4,026, `equivocate` 116,175, `tamper` 6,646 | Held |
| 9eaaaac1 | `outages` | 60001 | 83,141 | 46 s |  | Held. A control of the start, with no faults |
| 36a1e25f | `overload` | 59775 | 1,095,451 | 49 s | freezes 2, overloads 1 | Held |
| 8923d70b | `forgetful` | 71840 | 67,241 | 13 s | nodes killed 16, empty disks 3, old disks 2, recoveries 1, key changes 2, gateways killed 4 | Held |
| 8923d70b | `amnesia` | 55209 | 138,865 | 4 s | nodes killed 12, freezes 1, empty disks 4, old disks 2, key changes 3, gateways killed 11, `equivocate` 163,312 | Held |
| 6a06e9e8 | `narrow` | 72453 | 7,126 | 51 s | nodes killed 1, freezes 1, empty disks 1, bursts 2 | Held |
| 6a06e9e8 | `commands` | 61378 | 63,474 | 9 s | nodes killed 21, freezes 3, key changes 3, `equivocate` 271,659, `tamper` 532 | Held |
| 6a06e9e8 | `disks` | 75174 | 224,680 | 13 s | nodes killed 26, freezes 1, empty disks 3, old disks 3, damaged files 10, gateways killed 9 | Held |
| 6a06e9e8 | `liars` | 69665 | 200,890 | 13 s | nodes killed 17, freezes 2, network cuts 2, gateways killed 8, `drag` 2,484, `censor` 2,052, `equivocate` 90,244, `spam` 381,204, `tamper` 71,137, `stale` 3,594, `partial_tags` 6,110, `strip_tags` 1,766, `forge` 1,720,922, `feign_trouble` 2, `withhold_votes` 26,688 | Held |
| 6a06e9e8 | `crashes` | 67059 | 157,324 | 11 s | nodes killed 31, freezes 4, gateways killed 6 | Held |
| 6a06e9e8 | `governs` | 72406 | 102,723 | 17 s | nodes killed 9, empty disks 2, key changes 3, gateways killed 6, `equivocate` 94,156 | Held |
| 6a06e9e8 | `network` | 81590 | 186,018 | 7 s | freezes 1, network cuts 9, wrong clocks 3, gateways killed 7 | Held |
| 6a06e9e8 | `hiccups` | 54901 | 163,226 | 5 s | freezes 12, network cuts 13, restarts 7, gateways killed 7, `slow_disk` 44 | Held |
| 6a06e9e8 | `blackout` | 76629 | 24,733 |  | nodes killed 28 | Held |
| 6a06e9e8 | `starve` | 61873 | 106,980 | 3 s | nodes killed 7, freezes 1, overloads 1, `censor` 5,200, `equivocate` 28,610, `tamper` 5,970 | Held |
| 6a06e9e8 | `clocks` | 56288 | 44,039 | 40 s | nodes killed 7, empty disks 2, wrong clocks 1, gateways killed 2 | Held |
| 6a06e9e8 | `full` | 64263 | 53,619 | 3 s | nodes killed 2, low disks 3, gateways killed 3 | Held |
| 6a06e9e8 | `brief` | 57275 | 729 |  | nodes killed 1 | Held |
| 6a06e9e8 | `selftest` | 81556 | 16,947 | 4 s |  | Held, and all 20 errors that were planted in its record were caught |
| 6a06e9e8 | `recovery` | 61333 | 111,157 | 9 s | nodes killed 24, empty disks 2, old disks 4, recoveries 2, gateways killed 5 | Held |
| 6a06e9e8 | `foreign` | 80773 | 18,751 | 9 s | nodes killed 14, freezes 2, empty disks 3, recoveries 1, key changes 1, gateways killed 4, `equivocate` 96,174, `tamper` 374 | Held |
| 6a06e9e8 | `loss` | 62445 | 39,491 | 5 s | nodes killed 14, freezes 1, empty disks 2, old disks 5, recoveries 1 | Held |
| 6a06e9e8 | `renumber` | 66828 |  |  |  | Held |
| 6a06e9e8 | `dates` | 71864 | 3,917 |  | wrong clocks 1 | **Failed:** `P8_NOT_RESUMED(jobs:long)=1` |
| 6a06e9e8 | `coup` | 79640 | 34,229 | 16 s | nodes killed 13, empty disks 1, old disks 2, recoveries 1, gateways killed 1, `equivocate` 40,413, `tamper` 2,355, `stale` 23,453, `withhold_votes` 5,064 | Held |

The project's own storms ran once each, and two of its workloads are in [NET-4](../bugs/bug-net-4.md).

| Commit | Storm | Seed | Acknowledged | Verdict |
|---|---|---|---|---|
| 9eaaaac1 | `gateway` | 94001 | 183,467 | Held |
| 9eaaaac1 | `recovery` | 94002 | 46,575 | Held |
| 297165e0 | `roster` | 94003 | 19,453 | Held |
| 297165e0 | `gray` | 94005 | 131,605 | Held |
| 00b8a945 | `outages` | 94004 | 123,039 | Held |

## What failed

**The first `loss` (C6).** Three publishers whose acknowledged messages the recovery had given up kept running. For 70 s, while others published in the same partitions, none of their 5,398 later messages was answered, and the library logged nothing.
The harness did not judge that, and it was found by reading the record. It is judged now. After [NEW-CLIENT-8](../bugs/bug-new-client-8.md), the messages under way fail with `OUTCOME_UNKNOWN`, and the later ones are logged.

**`dates` (P8).** Every node's clock was a day ahead for a while. Jobs that then date their own IDs from the true time get `ID_EXPIRED` in a partition that was dated ahead. That is the known issue [CHK-5](../bugs/bug-kn-6.md).
The first check's other violation there, by a publisher whose own clock was ahead, is gone.

**A misleading error.** In the first `contracts`, `tally receipt --only-member` told an app that may not read the topic that too few members had answered. That is [NEW-OPERATOR-7](../bugs/bug-new-operator-7.md).

**Not a failure, but slow.** In `outages`, 4,000 publishers connect at once on two cores, and their first messages waited up to 53 s at 8ac4d743, where publishers first check their clocks. In a control at 9eaaaac1 they waited up to 46 s.
One run of each cannot tell that difference from chance. Those waits, and the ones after all nodes were killed, are within the 180 s that this scenario allows.

## The 116 promises

*Held* means only that these runs did not break it. Most races are met by chance, and each scenario had few seeds. The README's [known issues](../../docs/known-issues.md) break some of these promises in ways that no scenario provokes,
so read both. P1 to P10 are those of the [threat model](../../docs/threat-model.md). The other letters stand for the remaining goals, the client, the Kafka gateway, governance, evidence, operations and recovery.

| ID | In short | Verdict | Where, and what was left out |
|---|---|---|---|
| P1 | An acknowledged message survives | Held | All scenarios. `loss` gives messages up on purpose, and loses none from before its backups. |
| P2 | All see the same log, in each publisher's order | Held | All. |
| P3 | Altered or missing data is rejected | Held | Wherever `tamper` or `stale` fired. |
| P4 | A retry is logged once | Held | All. |
| P5 | No acknowledgement without a quorum, and one member can be read | Held | `crashes`, `network`. |
| P6 | Liars cannot forge or censor | Held | `liars`, `starve`. No censored ID had only seconds to live. |
| P7 | A returning node catches up first | Held | `disks`, `amnesia`, `distant`, `relentless`. |
| P8 | Publishing resumes unaided | **Broken** | `dates`: [CHK-5](../bugs/bug-kn-6.md). It held in all the others. |
| P9 | Two members cannot exhaust the others | Held in part | Memory in `siege`, and governance in `full` and `brim`. Not the shares of disks or partitions. |
| P10 | Topic and publisher are right | Held | Every delivery and receipt. |
| B1 | Two cannot alter the log uncaught | Held | `liars`. |
| B2 | Batches are chained and have five signers | Held in part | The signers. The links are seen only through the library. |
| B3 | Any one replica can be read and checked | Held | The read-back of each run. |
| B4 | 400 topics, 6,000 partitions, 15,000 apps | Held in part | `outages` and `overload` have 4,500 clients. |
| B5 | 250,000 messages a second | Not checked | Seven nodes on one machine cannot carry that. |
| B6 | Nothing goes before its retention | Held in part | Retentions of 15 s to 10 minutes, not 30 days. |
| B7 | A pause does not stall healthy partitions | Held in part | `outages` recovers from two frozen members, but does not time the healthy partitions apart. |
| B8 | 2,000 subscribers verify three days | Not checked | That history does not fit one machine. Absences of 25 s held. |
| B9 | Trimming keeps the chain and caps the disk | Held in part | The chain. The disks' use was not measured. |
| B10 | Any crash costs only time | Held | `crashes`, `network`, `hiccups`, `brief`. |
| B11 | Safety does not depend on clocks | Held | `network`, `clocks`, `expiry`. |
| B12 | Four members, ten, and several groups | Held | `four`, `ten`, `groups`. |
| C1 | The default publisher retries through anything | Held | `expiry`, `clocks`, `dates`. |
| C2 | Receipts verify offline | Held | A sample of each run; `commands`. |
| C3 | A definite failure is not logged | Held | For the failures that occurred. |
| C4 | `OVER_QUOTA` is not logged | Held | But only because a message that was sent now fails with `OUTCOME_UNKNOWN`. |
| C5 | An unknown outcome is logged at most once | Held in part | That `RECEIPT_EXPIRED` means logged is seen only where a subscriber got the message. |
| C6 | Every future completes | Held | It was broken in the first `loss`, and held after [NEW-CLIENT-8](../bugs/bug-new-client-8.md). |
| C7 | A named ID resumes and fences | Held | Every run with all kinds of client. |
| C8 | Resends, conflicts and gaps | Held | The same; `contracts`. |
| C9 | Values, keys, headers, compression | Held | `contracts`. |
| C10 | `sendTogether` is consecutive | Held | `contracts`. |
| C11 | Clients' memory is bounded | Held in part | The publisher's buffer, in `contracts`. No lie aims at a subscriber's memory. |
| C12 | A subscriber gets everything | Held | All; `blackout`. |
| C13 | Every kind of start is right | Held | Every run with all kinds of client. |
| C14 | A position resumes, or gives `DIVERGED` | Held | The same; `contracts`. |
| C15 | Pausing loses nothing | Held | The same. |
| C16 | Expiry is a proven gap | Held | The same. |
| C17 | Stale data is marked | Held | `crashes`, `loss`. |
| C18 | Queries deny nothing acknowledged | Held | `blackout` and others, with no allowance for lag. |
| C19 | Registers have one winner | Held | Every run with all kinds of client. |
| C20 | Saved values are never stale | Held | The same. |
| C21 | No honest member is called a liar | Held | All. |
| C22 | No refusal on the word of two | Held | `liars`, `governs`. |
| C23 | An undecodable record stops nobody | Not checked | The public library cannot send one. |
| C24 | `proveExtension` | Held | `contracts`, for a true and an altered position. |
| C25 | Clients follow the roster | Held in part | Node keys in `governs`; a seat only in the storm `roster`. |
| C26 | Certified time | Held in part | It never fell. It was not compared with the clocks. |
| K1 | Java, kcat and kafkajs work | Held | `foreign`, and every run with all kinds of client. |
| K2 | An acknowledged offset is never wrong | Held | The same. |
| K3 | Idempotent producers log once | Held | The same; `renumber`. |
| K4 | Producers go on unaided | Held | `expiry`, `clocks`, `foreign`. |
| K5 | Errors say what was logged | Held in part | No answer led to a double. Each error's meaning was not judged. |
| K6 | Consumers miss nothing | Held | As K1. |
| K7 | The three headers are true | Held | As K1; forged ones in `contracts`. |
| K8 | Commits are kept | Held in part | Through restarts, not for 30 days. |
| K9 | Groups and native readers share offsets | Held | `contracts`. |
| K10 | One gateway for an app | Held in part | A second is refused in `contracts`, and a restart takes over. No standby at another address. |
| K11 | `__receipts` | Held | `contracts`. |
| K12 | Logins away from loopback | Held in part | A plain gateway refuses to listen there. No login was tried. |
| K13 | Nobody brings the gateway down | Held in part | Strangers' junk in `siege`. No rival users. |
| K14 | What is unsupported is refused | Held in part | Five kinds of request, in `contracts`. |
| G1 | Two members decide nothing | Held in part | Deletion and retention, in `governs`. |
| G2 | Only authorities vote | Held in part | The command refuses a foreign key. No forged or replayed vote was sent. |
| G3 | A proposal takes effect as approved | Held in part | Taking effect. No rejection or expiry. |
| G4 | No message without the right | Held in part | `governs`, but no leader smuggled one in. |
| G5 | Revocation | Held in part | The refusal. Not the connections or the IDs. |
| G6 | Unreadable topics stay secret | Held in part | Two commands got nothing in `contracts`. No altered client asked. |
| G7 | Namespaces | Held | `governs`, `contracts`. |
| G8 | Deleted topics | Held in part | The name and the receipts, in `commands`. Not the space. |
| G9 | A member at its share waits alone | Not checked | No scenario reaches a share or an agreed rate. |
| G10 | The shares fit the disk | Not checked | No scenario fills them. |
| G11 | One credential cannot use up its member's room | Held in part | An app that used up its IDs stopped no other. Not connections or governance. |
| G12 | Expired IDs give room back | Held in part | `expiry`, without timing it. |
| G13 | Keys, machines and members change | Held in part | Node keys; a member only in the storm `roster`. No authority key or machine. |
| G14 | Retired keys are worthless | Not checked | The lying node cannot use retired keys. |
| G15 | A newcomer inherits nothing | Held in part | Blame and messages, in the storm `roster` only. |
| G16 | `proposal verify` | Held in part | The true history only. |
| G17 | Groups | Held in part | Each worked while the other was down, in `groups`. None was added. |
| E1 | `tally verify` | Held | `commands`; 300 damaged files and a foreign roster in `contracts`. |
| E2 | The second verifier agrees | Held in part | On those 303 files. Not the console's page. |
| E3 | No sender can disown a checked message | Not checked | No rogue app wrote to such a topic. |
| E4 | Exports | Held in part | Sound and damaged ones. Not that they show no more than was asked. |
| E5 | Auditing a folder | Held in part | Sound folders only. |
| E6 | Auditing the members | Held in part | Sound members only. |
| E7 | No honest member is named | Held | All. |
| E8 | Equivocation is named | Held in part | Honest nodes named the liars. Not that every member got the evidence. |
| E9 | A fork names three | Not checked | No scenario has more than f liars. |
| E10 | Honest messages are not rejected | Held | All. |
| E11 | `tally anchor` | Held in part | It succeeds in `commands`, and is checked in the storm `roster`. |
| O1 | No node ends without cause | Held | All; `siege`. |
| O2 | A node restarts after a power cut | Held | `crashes`, `blackout`. |
| O3 | Rolling restarts | Held | `hiccups`. |
| O4 | Rebuilding | Held | `disks`, `amnesia`, `forgetful`, `distant`. |
| O5 | Damaged files are mended | Held | `disks`. |
| O6 | Full disks | Held | `full`, and real ones in `brim`. |
| O7 | A failed write stops the node | Held | `brim`: with three nodes' syncs failing, nothing more was acknowledged. |
| O8 | Overload only delays | Held | `overload`, `starve`. |
| O9 | `tally status` | Held in part | With and without a quorum. `feign_health` was not told. |
| O10 | Health reports | Held in part | `/health` and `/ready`, well and halted. Not `doctor`, the console or the alerts. |
| O11 | Only credentials connect | Held in part | Strangers pushed nobody out in `siege`. No forged certificate was offered. |
| O12 | Wrong data folders are refused | Held in part | One in use, another node's and another exchange's. Not another version or roster. |
| O13 | Founding by the guide | Held in part | Key files are private. The exchanges were founded by `tally dev`. |
| O14 | The HTTP port | Held in part | It refuses writes. One machine has no foreign caller. |
| O15 | `tally publish` | Held | `commands`, `contracts`. |
| O16 | `tally subscribe` | Held in part | `commands`, without gaps. |
| O17 | The README's commands | Not checked | No scenario runs them, but for `tally dev`. |
| R1 | Too few votes: readable, nothing acknowledged | Held | `recovery`, `coup`. |
| R2 | Five members can recover | Held | `recovery`, `forgetful`, `groups`; without two liars in `coup`. |
| R3 | Nothing that an honest member holds is lost | Held | The same. In `loss`, `sign` refused until the missing were named. |
| R4 | Two cannot steer or prevent a recovery | Held in part | `coup`: an empty report, a damaged one, four approvals, and a replay. No forged locks. |
| R5 | A node that has reported does not vote | Held | `loss`. |
| R6 | Losses are printed and listed | Held | `loss`, for one that a receipt proves. |
| R7 | No subscriber crosses a loss in silence | Held in part | `loss`, for running and new subscribers. No saved position, trimming or liar. |
| R8 | Unacknowledged messages survive a recovery | Held | `recovery`, `loss`. |
| R9 | Old receipts name the right topic | Held | `loss`. |
