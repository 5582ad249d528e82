# The ninth promise check

This added scenarios for rolling upgrades, waves with the joint view change, and the library's groups to [the harness](../../testing/promise-check/README.md), and 15 promises to [its list](../../testing/promise-check/PROMISES.md).
Whoever did that wrote none of the product's code, but for the three small [fixes that its review of encryption led to](../encrypted-topics.md#a-reading-after-growth-cold-history-compaction-and-groups).

Every run is listed. The wait is the longest for an acknowledgement while progress was promised.

## After the last changes

All 37 scenarios ran, four at a time on 16 cores. **None lost, doubled, altered or reordered an acknowledged message, but for those that `loss` gives up on purpose.**
A fix of trimming came in meanwhile, as 489570aa. These ran only before it: `combined`, `network`, `outages`, `overload`, `rolling`, `starve`, `wander`, `waves`.

The limits for a wait were 60 and 180 s. Those of `prompt=1`, 10 and 30 s, need 32 idle cores, and no run had them. On these shared cores 29 of the 48 timed runs waited longer than that.

| Commit | Scenario | Seed | Acknowledged | Wait | Verdict |
|---|---|---|---|---|---|
| ba544d2f | `liars` | 91004 | 196,271 | 36 s | Held |
| ba544d2f | `overload` | 91001 | 1,013,461 | 142 s | Held |
| ba544d2f | `starve` | 91002 | 107,789 | 9 s | Held |
| ba544d2f | `wander members=4` | 91020 | 159,597 | 27 s | Held |
| ba544d2f | `disks` | 91005 | 266,293 | 31 s | Held |
| ba544d2f | `combined members=4` | 91019 | 462,209 | 27 s | Held |
| ba544d2f | `outages` | 91003 | 461,901 | 127 s | Held |
| ba544d2f | `governs` | 91006 | 104,367 | 24 s | Held |
| ba544d2f | `waves members=4` | 91021 | 439,073 | 22 s | Held |
| ba544d2f | `network` | 91007 | 184,365 | 4 s | Held |
| ba544d2f | `rolling members=4` | 91022 | 84,830 | 25 s | Held |
| ba544d2f | `crashes` | 91008 | 160,771 | 19 s | Held |
| ba544d2f | `cold members=4` | 91023 | 168,561 | 13 s | Held |
| ba544d2f | `recovery` | 91009 | 110,097 | 12 s | Held |
| ba544d2f | `cluster members=4` | 91024 | 66,396 | 12 s | Held |
| ba544d2f | `expiry` | 91010 | 63,292 | 26 s | Held |
| ba544d2f | `hiccups` | 91011 | 144,264 | 6 s | Held |
| ba544d2f | `sealed members=4` | 91025 | 73,529 | 12 s | Held |
| ba544d2f | `full` | 91014 | 51,310 | 4 s | Held |
| ba544d2f | `blackout` | 91012 | 27,542 |  | Held |
| ba544d2f | `selftest` | 91015 | 14,039 | 4 s | Held, and named all 20 planted errors |
| ba544d2f | `renumber` | 91016 |  |  | Held |
| ba544d2f | `sharing members=4` | 91026 | 91,803 | 12 s | Held |
| ba544d2f | `brief` | 91018 | 735 |  | Held |
| ba544d2f | `growth members=4` | 91027 | 62,862 | 10 s | Held |
| ba544d2f | `rekey members=4` | 91028 | 28,718 | 5 s | **Failed:** `LIVENESS_STUCK=1` |
| 489570aa | `clocks` | 91013 | 43,033 | 15 s | Held |
| 489570aa | `jump members=4` | 91034 | 9,318 | 10 s | Held |
| 489570aa | `upgrade members=4` | 91029 | 30,807 | 11 s | Held |
| 489570aa | `dates` | 91017 | 3,902 |  | **Failed:** `P8_NOT_RESUMED(jobs:long)=1` |
| 489570aa | `gateways members=4` | 91031 | 8,185 | 2 s | Held |
| 489570aa | `rules members=4` | 91030 | 9,239 | 8 s | Held |
| 489570aa | `loss members=4` | 91033 | 7,763 | 6 s | Held |
| 489570aa | `expiry` | 92001 | 62,143 | 22 s | Held |
| 489570aa | `bulk members=4` | 91032 | 5,143 | 2 s | Held |
| 489570aa | `files members=4` | 91035 | 4,729 | 10 s | Held |
| 489570aa | `library members=4` | 91036 | 3,077 | 9 s | Held |
| 489570aa | `disks` | 92002 | 236,020 | 24 s | Held |
| 489570aa | `backlog members=4` | 91037 | 13,354 | 6 s | Held |
| 489570aa | `crashes` | 92003 | 151,954 | 12 s | Held |
| 489570aa | `rekey members=4` | 91028 | 32,555 | 8 s | Held |
| 489570aa | `liars` | 92004 | 213,180 | 20 s | Held |
| 489570aa | `recovery` | 92005 | 117,310 | 19 s | Held |
| 489570aa | `cold members=4` | 92101 | 213,547 | 16 s | Held |
| 489570aa | `sealed members=4` | 92102 | 72,649 | 15 s | Held |
| 489570aa | `full` | 92006 | 51,902 | 6 s | Held |
| 489570aa | `blackout` | 92007 | 25,663 |  | Held |
| 489570aa | `cluster members=4` | 92103 | 70,560 | 15 s | Held |
| 489570aa | `hiccups` | 92009 | 166,160 | 7 s | Held |
| 489570aa | `sharing members=4` | 92104 | 99,350 | 21 s | Held |
| 489570aa | `governs` | 92008 | 126,048 | 36 s | Held |
| 489570aa | `selftest` | 92010 | 14,188 | 4 s | Held, and named all 20 planted errors |
| 489570aa | `brief` | 92011 | 705 |  | Held |
| 489570aa | `renumber` | 92012 |  |  | Held |
| 489570aa | `growth members=4` | 92105 | 60,358 | 6 s | Held |

**`dates`** is the known issue [CHK-5](../bugs/bug-chk-5.md): all 348 messages of jobs that date their own IDs failed in a partition that was dated ahead.

**`rekey`** lacked a step of the guide. Its Kafka consumer committed three of its four partitions under the new key, and was then refused the fourth offset, which the revoked key had committed. gateway.md says so, and has an operator confirm the offsets.
The story now does that, and someone else has read the change. The second run with seed 91028 did not meet the refusal, so it says nothing about that step. A further trial of one round, with seed 92200, made the consumer join again during the revocation.
It was refused, confirmed its offsets, and held.

## Before the last changes

Two runs shared eight cores, where the harness's limits are meant for one. No run lost, doubled, altered or reordered an acknowledged message, but for those that `loss` gives up on purpose.
"Trial" is e628f2d6 together with the first form of [the fix of NEW-KAFKA-70](../bugs/bug-new-kafka-70.md), which was narrowed afterwards.

| Commit | Scenario | Seed | Acknowledged | Wait | Verdict |
|---|---|---|---|---|---|
| 1c19f6bc | `cold` | 90133 | 232,165 | 16 s | Held |
| 1c19f6bc | `disks` | 90133 | 313,158 | 33 s | Held |
| 1c19f6bc | `liars` | 90133 | 183,320 | 37 s | Held |
| fe3f0788 | `rolling` | 90141 | 145,410 | 32 s | **Failed:** `LIVENESS_UNDELIVERED=123376` |
| a7da1135 | `waves` | 90142 | 834,726 | 61 s | **Failed:** `NOT_PROVOKED=2, P8_STALL=129` |
| a7da1135 | `combined` | 90143 | 588,183 | 35 s | **Failed:** `NOT_PROVOKED=1` |
| a7da1135 | `sharing` | 90150 | 119,399 | 26 s | **Failed:** `PATIENT_PUBLISHER_GOT_NO_KEY=28648, P8_NOT_RESUMED=11, KEYS_IGNORE_GROWTH=1` |
| Trial | `recovery` | 90148 | 130,897 | 20 s | Held |
| Trial | `wander` | 17239 | 124,421 | 19 s | **Failed:** `COMMAND_FAILED(anchor)=2` |
| Trial | `rolling members=4` | 90151 | 94,749 | 12 s | Held |
| Trial | `sharing members=4 steps=beyond+quit+nap` | 90153 | 71,082 | 11 s | Held |
| Trial | `upgrade` | 90144 | 32,315 | 10 s | Held |
| Trial | `loss members=4` | 90147 | 7,144 | 5 s | Held |
| Trial | `cluster members=4 steps=beyond+handover+orphan+muddle+doze` | 90146 | 66,550 | 7 s | Held |
| dc12dd0e | `backlog members=4` | 90154 | 12,083 | 5 s | Held |
| dc12dd0e | `sealed members=4 steps=beyond+readers+torn` | 90145 | 51,781 | 11 s | Held |
| dc12dd0e | `rekey members=4` | 90155 | 33,598 | 9 s | Held |
| dc12dd0e | `outages`, `governs` | 90156, 90157 | | | **Not judged.** They were stopped within two minutes, to free their cores |

| What failed | Why | Now |
|---|---|---|
| `rolling` | The story stopped the old subscribers before the vote, and the checker went on waiting for them. | They must have every message before they stop, and their successors take their numbers. |
| `waves`, not provoked | It counted while the backlog of two power cuts was clearing, and froze a member of whose partitions only 20 moved. Its first count had 156 waves of 4.0 leaders, and 65 joint views. | It waits for the backlog, and freezes the member that leads the most. |
| `waves`, the stall | Messages waited through two starts of all seven nodes, the second 10 s after the first had ended. Each node had 0.4 of a core, and two flooded the others. | Nothing was changed. |
| `combined` | The publisher of the first messages was given 10 s, and took longer to start. So there were none to look for. | The story waits for 2,500 of them. |
| `sharing` | The story did not state the topic's readers after its recovery, so publishing failed as the guide says. | It does. |
| `wander` | The clerk's topics had just been made to be checked side by side, and so two were anchored within a minute of their publish. | The clerk itself waits for the checkpoint, in every story. |

## Other changes to the harness

- **`Check.mayFail` was read by someone other than its author.** It waives only `PATIENT_PUBLISHER_GOT_…`, and only in a story that asks for it, so the older scenarios were as strict as before. A waived message is still judged for doubles, and against what its error says.
  But the stories never ended the waiver for Kafka's records, so a gateway's takeover after a recovery could have failed any number. With NEW-KAFKA-70 narrowed, that waiver is gone.
- Nodes now start from the start cache in every run, as deployed ones do.
- The liars also tell `slander`.
- No metric shows waves or joint views, and one for the latter would have added lines to the safety core. So `waves` has Java's flight recorder count the calls of four methods in a running node. If one is renamed, the story fails with `NOT_PROVOKED`.
