# The promise check with seven members, again

Eight stories had last passed only with four members (REV-3), and three had been [eased](../bugs/bug-rev-9.md). In `governs`, the lie `smuggle` had never fired (KB-29).
Each run below had 8 cores of a busy machine. The model that ran them had made the changes to those stories.

| Story | Members | Seed | Commit | Acknowledged | Longest wait | Verdict |
|---|---|---|---|---|---|---|
| `waves` | 7 | 90142 | f341a8261 | 444,673 | 13.2 s | It held. This seed had failed with `P8_STALL` (KB-16). |
| `sharing` | 7 | 55001 | f341a8261 | 75,922 | 12.2 s | It held. |
| `cluster` | 7 | 55002 | f341a8261 | 65,984 | 7.0 s | It held. |
| `cold` | 7 | 55003 | f341a8261 | 196,719 | 11.6 s | It held. |
| `growth` | 7 | 55004 | f341a8261 | 61,681 | 8.4 s | It held. |
| `sealed` | 7 | 55005 | f341a8261 | 87,525 | 28.0 s | It held. |
| `bulk` | 4 | 55010 | f920ed1b4 | 4,911 | 0.8 s | K15 broke, after the client's own timeout. |
| `bulk`, with a timeout beyond the stalls' sum | 4 | 55010 | bb189b211 | 5,114 | 0.8 s | It held. |
| `rekey` | 4 | 55012 | f920ed1b4 | 43,252 | 5.2 s | It held. |
| `governs` | 7 | 55011 | f920ed1b4 | 96,860 | 15.0 s | It failed, because it now demands that `smuggle` fires. |
| `governs` | 7 | 55011 | bb189b211 | 138,477 | 26.8 s | It held, and `smuggle` fired 44 times. |

A liar can smuggle only a slice that it was offered, into a batch of rightful messages that it leads. So `governs` now has rightful publishers in the closed topics, and a barred one for each partition.

`rolling` with seven and the stricter `backlog` have not been run.

## Seeds

On 7e97db113, 399 of the 400 mixed seeds from 52001000 passed. Seed 52001161 was [NEW-CORE-91](../bugs/bug-new-core-91.md).

## The known bugs' scripts

On bb189b211, 51 of them ran on crowded cores, without their controls, and 49 found the product right. They were most of those from CORE-201 to OUT-2, in the order of their folders.
LIB-202 showed its open bug. CORE-205 showed its bug too, and then passed with its control on cores of its own, so its fix does not hold on every machine.

## Later runs

| What | Commit | Outcome |
|---|---|---|
| 600 mixed seeds from 56000001 | 44449001f | 597 passed. The others were [NEW-PROGRESS-101](../bugs/bug-new-progress-101.md), [NEW-SIM-30](../bugs/bug-new-sim-30.md), and seed 56000093, in which an honest node accused an honest leader. |
| 400 mixed seeds from 57000001 | 8338316a7 | All passed. |
| The 23 scripts of the bugs OUT, PROOF and SPEC, without their controls | f5eab7021 | All found the product right. |
| `starve` with seven members, seed 56101 | 13e7a511f | It held. |
| `combined` with seven members, seed 56102 | 13e7a511f | There is no verdict, because we had allowed it only ten minutes. |
| `pause.yaml` at a tenth of its rate, with all its clients, on 8 crowded cores | 44449001f | It had no violation, but only 32,595 of 3.6 million messages were acknowledged. We stopped `liars.yaml` there before its end. |
| `peak.yaml`, `pause.yaml` and `liars.yaml` at a tenth of their rates, with all their clients, on 32 cores | 4b8dffdf1 | All 1,829,822, 3,582,062 and 5,584,902 messages were acknowledged and delivered, with read-back and no violation. |
| `combined`, `rolling` and `backlog` with seven members, seeds 140101 to 140103 | 4b8dffdf1 | The first held. The others failed with [CORE-1403](../bugs/bug-core-1403.md) and [CORE-1405](../bugs/bug-core-1405.md). |
| `rolling`, seed 140102 | 096aa5fc6 | It failed with [OPS-1503](../bugs/bug-ops-1503.md). |
| `rolling` with seven members, seed 140102, voting for the right level | 24b0ea64c | It held. A model that had not changed that scenario found it as strict as before. |
| 3,200 mixed seeds from 58000001 | 60a959a25 | 3,197 passed. Two others are [CLIENT-611](../bugs/bug-client-611.md), and one is [CLIENT-1401](../bugs/bug-client-1401.md). |
| All 224 planted bugs | 391f78ea3 | 223 were caught. The other is [CI-1602](../bugs/bug-ci-1602.md), and is caught since. |
| `combined` with seven members, seed 160101 | 76575f0ca | It held, with 403,648 acknowledged messages. |
| 2,000 mixed seeds from 61000001 | 76575f0ca | 1,999 passed. The other is [CLIENT-1901](../bugs/bug-client-1901.md). |
| 57 more of the bugs' scripts, without their controls | 34 on 4b8dffdf1, 23 on 60a959a25 | 55 found the product right, and CHK-5 showed its open bug. REV-6 gave no verdict, because the lone reader that moves its position is now refused. |

A model that had not made them read the changes since e5fc271fd to `RollbackMarkTest`, `RollingUpgradeTest`, `LocalIdentityTest`, `NewcomersNamespaceTest` and `UpgradeFromLevelOneTest`.
They follow the new level and the stricter rules, and none was eased. All ten cases of `LevelOneFoldersTest` have namesakes in `OldFoldersTest`.
