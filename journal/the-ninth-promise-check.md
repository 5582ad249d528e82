# The ninth promise check

This added scenarios for rolling upgrades, waves with the joint view change, and the library's groups to [the harness](../testing/promise-check/README.md), and 15 promises to [its list](../testing/promise-check/PROMISES.md).
Whoever did that wrote none of the product's code, but for the three small [fixes that its review of encryption led to](encrypted-topics.md#a-reading-after-growth-cold-history-compaction-and-groups).

Every run is listed. The wait is the longest for an acknowledgement while progress was promised.

## Before the last changes

Two runs shared eight cores, where the harness's limits are meant for one. No run lost, doubled, altered or reordered an acknowledged message, but for those that `loss` gives up on purpose.
"Trial" is e628f2d6 together with the first form of [the fix of NEW-KAFKA-70](bugs/bug-new-kafka-70.md), which was narrowed afterwards.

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
