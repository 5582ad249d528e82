# KB-14: five current nodes changed leaders and certified almost nothing for 90 s (open)

**Found by** [the fifth promise check](../the-fifth-promise-check.md#what-failed), once, after a recovery on crowded cores. Four later runs on real processes did not bring it back.

**Tried.** The lead was that a bare quorum feeds its own changes of leader. In the simulator, five of seven nodes started after a power cut, with a waiting message in each of 420 partitions and further ones arriving.

| Time that a node takes for a statement | New messages a second | Backlog gone after | Changes of view |
|---|---|---|---|
| 2 ms | 10 | 19 s | 422 |
| 6 ms | 3 | 111 s | 422 |

So each view was renewed once, and no leader was replaced. Those runs slowed only what nodes receive, so they may not have made `Shortage` step a node down, and that half of the lead stands.

**No test shows it,** since nothing has repeated it.
