# The last sweeps, and a whole run of the planted bugs

## Mixed seeds

Every run had fresh seeds, and each but the last two was ended when newer code was ready. Counts with a + are those of the last line of progress. Seeds that were under way at the end are not counted.

| Commit | First seed | Seeds | Failed |
|---|---|---|---|
| 1c19f6bcf | 20100000 | Under 1,000. Progress was not yet shown. | None |
| 22956aa89, with ten times the old budget of events | 20200000 | 755 | 20200411 |
| 0a0ff05f3 | 20300000 | 200+ | None |
| c6547d4c1 | 20400000 | 700+ | 20400054 |
| c6547d4c1, each with `--cold --losses` | 20500000 | 500+ | None |
| A trial merge of 05e319725, f5e379847 and 95729ea65 | 20600000 | 400+ | 20600416 |
| The same | 20700000 | 200+ | None |
| ba544d2fa | 21000000 | 1,300+ | 21001046 |
| f2fe55f41 | 22000000 | 700+ | None |
| The product and simulator of 489570aa3, but for one comment | 23000000 | 3,900+ | 23001290, 23002711 |
| The same | 24000000 | 4,500+ | 24001139, 24003010, 24003096 |

So 5 of about 8,400 seeds failed on the final product. Of all nine failures, five were the product's and four the simulator's. Four show two bugs that are open. Each of the other five seeds passed on its own commit with the fix alone. Another model checked the changes to the simulator.

| Seed | Cause | Fix |
|---|---|---|
| 20200411 | [A strayed log disowned its own segments.](../bugs/a-strayed-log-disowned-its-segments.md) | In the store. |
| 20400054 | A restored node let go of a batch whose lock the first of three recoveries had given up. `LOCKED_BATCHES_ARE_KEPT` compared the lock only with the last recovery's base. | `SyncedState` compares it with each base on the way. |
| 20600416 | A simulated liar hides recoveries from its own node. After two, that node rightly refused its segments from in between, which counted as damage. | `NodeAudit` excuses only such a liar's node. To tell it of recoveries would have ended its votes in the old views, and so tested less. |
| 21001046 | Of four members one had a twin, and another lost its disk again just after it had enacted a recovery. Only two remembered their votes, so P8 owed nothing, but the simulator demanded progress. | Any wiped disk of a member that has ever signed counts as having lost votes. That had held only for strayed nodes. |
| 23001290, 24003010 | [An honest leader was accused when a follower had no room.](../bugs/bug-new-progress-22.md) | None yet. |
| 23002711 | The same accusation, after [a refused checkpoint](../bugs/bug-new-progress-22.md). | None yet. |
| 24003096 | [Liars kept a new topic from being placed.](../bugs/a-checkpoint-that-no-leader-lasted-for.md) | None yet. |
| 24001139 | Before a recovery the simulator mends what a restored backup needs of a rotten object store. This node then resumed from the later objects, one of which was really lost, and `supply` rightly said so. | The rest is mended once such a node resumes. The last two runs did not have this fix. |

## Planted bugs

On ba544d2fa, `SEEDS=1..400 tools/planted-bugs` caught 200 of 215: 44 by seeds, of which the latest was seed 271, and 156 by the tests that they name.
The full check only shows that each bug still compiles, so nothing had noticed that the others got through.

| Bug | Why it got through | Now caught by |
|---|---|---|
| `rejoins-in-an-unknown-recovery` | `ForgottenLostTopicTest` had come to test nothing: the wiped node no longer took the lost log. | The same test, in which no node has the recovery's signatures to spread. It asserts that the log is taken. |
| `log-start-unchecked`, `rights-at-any-old-height` | 400 seeds missed them. More were not tried. The first had once taken 2,981. | A new story, and an existing one. |
| `inquiry-below-height-zero` | 400 seeds missed it, and so did its old test, since a closed slot is now dropped at once. | A new test. The bug now takes out that second guard too. |
| `accusations-wait-for-a-heartbeat` | The bug also held back the voting beat, so its test never ended. | The same test, with a bug that holds back only accusations. |
| `no-sentence` | Its test passed with the bug. | Another existing test. |
| `client-no-early-round`, `freeze-is-sentenced`, `old-start-asked-for-late`, `outrun-node-returns`, `period-counts-held-back-slices`, `slices-for-a-known-liar` | Likewise, probably because later controls act first in those stories. | New cases, in which the control is needed. |
| `admission-rate-of-one-clump`, `first-period-short`, `futile-plan-reminds-nobody` | Likewise. | Tests of the rule itself. They do not show that it is still needed, so these three are candidates for deletion. |

On afbd10cb8, which has the final product, those 15 and all bugs in the files that had changed since were run again. All 53 were caught.
