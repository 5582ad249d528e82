# KB-14: five current nodes changed leaders and certified almost nothing for 90 s (open)

**Found by** [the fifth promise check](../checks/the-fifth-promise-check.md#what-failed), once, after a recovery on crowded cores. Four later runs on real processes did not bring it back.

**Tried.** The lead was that a bare quorum feeds its own changes of leader. In the simulator, five of seven nodes started after a power cut, with a waiting message in each of 420 partitions and further ones arriving.

| Time that a node takes for a statement | New messages a second | Backlog gone after | Changes of view |
|---|---|---|---|
| 2 ms | 10 | 19 s | 422 |
| 6 ms | 3 | 111 s | 422 |

So each view was renewed once, and no leader was replaced. Those runs slowed only what nodes receive, so they may not have made `Shortage` step a node down, and that half of the lead stands.

**Tried again,** with stories, in which all work takes time. Two members stay down, and the other five restart after 5 s with 6,000 partitions.

| Cores of a node | Messages a second | Further trouble | Nothing acknowledged for | Changes of leader after the restart |
|---|---|---|---|---|
| 1 | 2,000 | One node keeps 35% of its CPU. | About 10 s | 0 |
| 2 | 4,000 | One keeps 25%, and another's disk is 100 ms slower. | About 5 s | 931, all in the first 10 s |
| 0.33 | 1,000 | None | About 30 s | 80 |

In the last run three nodes did step down, but that set off no storm, and the rate rose from then on. Its stall is [KB-16](bug-kb-16.md). In no run did leaders keep changing, so the lead is weaker now. None had a recovery.

**Since then** one more way for it to feed itself has gone. When waves stopped, `JointChanges` took the group for idle, and asked for 2,048 changes in each tick. It now [keeps one pace](../fixed-shares-for-recovery.md). Nothing shows that this was the cause.

**A likely cause** turned up in the story `bare-quorum`. While one of exactly five nodes [stayed stepped down](../a-late-member.md#a-slow-member-of-a-bare-quorum), single publishers waited until it was back, and idle partitions kept their dead leaders.
Each relapse doubled that time, up to 64 s, and each step down moved a fifth of the partitions. Now only one of a bare quorum steps down for CPU, and it answers clients again after 2 s. But the nodes of the failed run were reported as current, so this is not proven.

**No test shows it,** since nothing has repeated it.
