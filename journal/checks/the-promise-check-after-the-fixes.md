# The promise check, after the fixes

Before the fixes, 116 promises were listed from the project's goals and documents at e44506e5. An independent harness, which is kept outside this repository, checks them. It starts seven nodes as separate processes,
records all that clients send and get back while nodes fail under load, and judges the record with a checker that uses no code of the project. The clients are the Java library, Kafka's Java client and `tally`.
This page records its runs on the fixes. Whoever ran it wrote none of them.

**In 25 finished runs, with 4,402,060 acknowledged messages, 18,178,741 deliveries, 27,814,773 messages read back from single members and 269 killed nodes, no acknowledged message was lost, doubled, altered or reordered.
`dates` failed, so P8 and C1 are still broken after a clock was far ahead.**

## What was changed in the harness

- **Stricter.** `span`, `receiptAt`, `Start.end()` and `Register.latest` were allowed to lack the last 2 s. After [KN-1](../bugs/bug-kn-1.md) they may lack nothing, unless they are marked.
- **Adapted.** A refusal for a budget is now recognised by `isDueTo(OVER_QUOTA)` ([KN-4](../bugs/bug-kn-4.md)). As before, it excuses a job that has used up its budget, and is a violation for a publisher that must succeed. As an unknown outcome, its message may be logged once.
- **Four new scenarios**, for kinds of fault behind the known bugs. No limit, rate or timing of an old scenario was changed.

| New scenario | What happens |
|---|---|
| `amnesia` | Up to four topics a second are created and at once written and read. Six disks are emptied or put back, three of them just after a change of node keys, while two members equivocate. A topic has been deleted, and in the last change two clocks are 24 s apart. |
| `forgetful` | Two keys change. The power fails while topics are being created, and three disks are lost, of which one returns from before the changes. The members recover by the guide, and then lose two more disks. |
| `narrow` | The kernel shapes each node's line to its peers to 20 Mbit/s. Two bursts of about 28 MB in large messages come on top of small ones, with a freeze, and then a disk is lost. |
| `commands` | `tally publish` and `subscribe --group` run through power cuts and freezes with two liars. After three changes of keys come `anchor`, `export` and `audit`, an altered and a truncated receipt and export, and a deleted topic. |

## The runs

Every run is listed, each with a new seed, and none was repeated to make it pass. Each had eight cores, but at the first two commits a further run mostly shared them, so those times are long. The wait is the longest for an acknowledgement while progress was promised.
Names in the faults' column are the lying node's faults, with the times that they fired.

| Commit | Scenario | Seed | Acknowledged | Delivered | Wait | Faults | Verdict |
|---|---|---|---|---|---|---|---|
| ff51a65c | `amnesia` | 14135 |  |  |  |  | **Ended by hand**, no verdict: the scenario was wrong (see below) |
| ff51a65c | `recovery` | 37255 | 139,789 | 932,951 | 14 s | nodes killed 24, empty disks 2, old disks 4, recoveries 2, gateways killed 6 | Held |
| ff51a65c | `liars` | 13781 | 188,397 | 1,111,614 | 33 s | nodes killed 17, freezes 2, network cuts 2, gateways killed 4, `drag` 1,290, `censor` 2,287, `equivocate` 9,656, `spam` 100,410, `tamper` 25,196, `stale` 2,676, `partial_tags` 3,771, `strip_tags` 5,826, `forge` 1,139,567, `feign_trouble` 4, `withhold_votes` 26,076 | Held |
| ff51a65c | `expiry` | 42407 | 67,419 | 414,191 | 37 s | nodes killed 7, freezes 1, gateways killed 2, `lose_proposals` 3,480, `equivocate` 33,514, `tamper` 5,015 | Held |
| ff51a65c | `commands` | 10057 | 125,611 | 125,611 | 29 s | nodes killed 21, freezes 3, key changes 3, `equivocate` 401,591, `tamper` 898 | Held |
| ff51a65c | `amnesia` | 15873 | 212,404 | 1,558,413 | 10 s | nodes killed 18, freezes 1, empty disks 5, old disks 1, key changes 3, gateways killed 12, `equivocate` 60,358 | Held |
| ff51a65c | `disks` | 30390 | 311,996 | 1,948,780 | 31 s | nodes killed 26, freezes 1, empty disks 3, old disks 3, damaged files 10, gateways killed 9 | Held |
| ff51a65c | `narrow` | 42550 | 5,794 | 11,588 | 33 s | nodes killed 1, freezes 1, empty disks 1, bursts 2 | Held |
| ff51a65c | `crashes` | 16190 | 176,875 | 1,076,892 | 15 s | nodes killed 31, freezes 4, gateways killed 6 | Held |
| 8c4ceb25 | `dates` | 30737 | 3,589 | 3,589 |  | wrong clocks 1 | **Failed:** `P8_NOT_RESUMED(jobs:long)=1, PATIENT_PUBLISHER_GOT_OUTCOME_UNKNOWN(early:long)=45` |
| 8c4ceb25 | `brief` | 40823 | 687 | 704 |  | nodes killed 1 | Held |
| 8c4ceb25 | `forgetful` | 30747 | 113,438 | 757,401 | 32 s | nodes killed 16, empty disks 3, old disks 2, recoveries 1, key changes 2, gateways killed 5 | Held |
| 8c4ceb25 | `governs` | 36441 | 167,270 | 1,190,412 | 27 s | nodes killed 9, empty disks 2, key changes 3, gateways killed 9, `equivocate` 83,251 | Held |
| 8c4ceb25 | `renumber` | 41266 |  |  |  |  | Held |
| 8c4ceb25 | `clocks` | 37091 | 47,141 | 270,758 | 38 s | nodes killed 7, empty disks 2, wrong clocks 1, gateways killed 2 | Held |
| 8c4ceb25 | `outages` | 10010 | 601,576 | 1,203,152 | 139 s | nodes killed 7, freezes 2 | Held |
| 8c4ceb25 | `full` | 21004 | 54,614 | 378,396 | 9 s | nodes killed 2, low disks 3, gateways killed 1 | Held |
| 8c4ceb25 | `selftest` | 10796 | 18,107 | 109,854 | 7 s |  | Held, and all 20 errors that were planted in its record were caught |
| 8c4ceb25 | `blackout` | 18061 | 21,862 | 114,776 |  | nodes killed 28 | Held |
| 8c4ceb25 | `starve` | 41999 | 113,115 | 226,230 | 9 s | nodes killed 7, freezes 1, overloads 1, `censor` 4,048, `equivocate` 30,342, `tamper` 8,664 | Held |
| 8c4ceb25 | `hiccups` | 24452 | 178,676 | 1,198,295 | 5 s | freezes 6, network cuts 22, restarts 7, gateways killed 7, `slow_disk` 23 | Held |
| 8c4ceb25 | `network` | 38238 | 184,381 | 1,296,668 | 12 s | freezes 1, network cuts 9, wrong clocks 3, gateways killed 7 | Held |
| ce7be557 | `overload` | 38270 | 1,102,809 | 2,207,224 | 48 s | freezes 2, overloads 1 | Held |
| ce7be557 | `recovery` | 11449 | 112,934 | 819,128 | 11 s | nodes killed 24, empty disks 2, old disks 4, recoveries 2, gateways killed 6 | Held |
| ce7be557 | `forgetful` | 15505 | 61,154 | 437,270 | 11 s | nodes killed 16, empty disks 3, old disks 2, recoveries 1, key changes 2, gateways killed 3 | Held |
| ce7be557 | `outages` | 37252 | 392,422 | 784,844 | 56 s | nodes killed 7, freezes 2 | Held |

## What failed

**`dates`, first violation (P8).** Every node's clock was a day ahead for a while. Afterwards jobs dated their own IDs ten minutes ahead of a right clock, and none of their 348 messages was logged in the partition that had been dated ahead.
Each was answered. It is as it was before the fixes, and lasts until true time reaches the partition's. [KN-6](../bugs/bug-kn-6.md) argues that no fix is possible without breaking P4.

**`dates`, second violation (C1).** A default publisher started with its own clock a day ahead. It now resumes when the clock is corrected, where none of its messages used to be answered. But the 45 that it had already signed failed with
`OUTCOME_UNKNOWN` and were not logged. That is what the fix of KN-6 did on purpose, and it has since been mended as [NEW-CLIENT-4](../bugs/bug-new-client-4.md).

**The first `amnesia`** let two members go on equivocating after a third had lost its disk, and expected that one to rejoin. That is three faults, for which the [recovery guide](../../docs/guides/recovery.md) says that publishing stops.
The node abstained in about 20 partitions for 95 s, and no topic could be created. It rejoined within 10 s once the lies were switched off by hand. The scenario now ends the lies 20 s after each loss. Nobody else has checked that change.

## What passed, and is worth a look

**The first `outages` was twice as slow as before the fixes.** It has 6,000 partitions, 4,000 publishers and 2,000 messages a second, with all seven nodes on four cores. After all were killed, the backlog had not cleared in 100 s, where it used to take 70.
It cleared 27 s after the load stopped. The longest wait was 139 s, where it was 68, and the harness allows 180. The nodes used all four cores, and shared some with another run. So this run cannot tell a cost of the fixes from a want of processors.
The clients were still connecting when the first freeze came, so it does not judge B7 either.
A second run, on cores of its own, points to the processors: the backlog cleared in 66 s, and the longest wait was 56 s. With two members frozen for 20 s, the backlog was clear at the first look, 3 s after they returned.

**In `renumber`** the record that used to be doubled is logged once, but its producer is given an error that names its offset, as [CHK-7](../bugs/bug-chk-7.md) says.

**In `overload`**, whose topics keep messages for 60 s, 803 publishes ended with `RECEIPT_EXPIRED`, where none did before the fixes. That says that a message was logged and has expired, which the checker cannot confirm in such a topic.

**Not covered.** No scenario has several groups, a recovery with a loss, a real full disk, a distant member, or an attack on memory.

## The 116 promises

*Held* means only that these runs did not break it. Most races are met by chance, and each scenario had one or two seeds. The README's [known issues](../../docs/known-issues.md) break some promises in ways that no scenario provokes.
P1 to P10 are those of the [threat model](../../docs/threat-model.md). The other letters number the rest of the list.

| Promises | Held | Held in the part that is checked | Broken | Not checked |
|---|---|---|---|---|
| P1-P10, the ten | P1-P7, P10 | P9 (governance on full disks, and no node out of memory) | P8 | |
| B1-B12, the other goals | B1, B3, B4, B10, B11 | B2 (the signers), B6 (retentions of seconds and minutes), B9 (the chain) | | B5, B7, B8, B12 |
| C1-C26, the client library | C2-C4, C6, C7, C12, C13, C15-C22 | C5 (unknown outcomes), C8 (the same bytes), C14 (not `DIVERGED`), C25 (node keys), C26 (time never falls) | C1 | C9-C11, C23, C24 |
| K1-K14, the gateway | K2-K4, K6 | K1 (Java), K5 (doubles), K7 (no forged headers), K8 (not the 30 days) | | K9-K14 |
| G1-G17, governance | | G1 (deletion and retention), G3 (taking effect), G4 (honest leaders), G5 (refusal), G7 (the default), G8 (name and receipts), G12 (not the time), G13 (node keys), G16 (the true history) | | G2, G6, G9-G11, G14, G15, G17 |
| E1-E11, evidence and audits | E7, E10 | E1 and E4 (a sound, an altered and a truncated file), E5 and E6 (sound data), E8 (liars are named), E11 (it succeeds and verifies) | | E2, E3, E9 |
| O1-O17, nodes and commands | O1-O6, O8, O9 | O15 (text), O16 (no gaps) | | O7, O10-O14, O17 |
| R1-R9, recovery beyond f | R1, R8 | R2 and R3 (without liars) | | R4-R7, R9 |

C4 says that a message which fails with `OVER_QUOTA` is not logged. It holds because a message that was sent no longer fails in that way.
Of the violations that the check found before the fixes, those behind [CON-3](../bugs/bug-con-3.md), [KN-1](../bugs/bug-kn-1.md), [CHK-2](../bugs/bug-chk-2.md), [KN-5](../bugs/bug-kn-5.md), [KN-4](../bugs/bug-kn-4.md) and [CHK-7](../bugs/bug-chk-7.md) did not come back in the scenarios that had shown them.
