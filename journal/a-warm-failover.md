# A warm failover

**Problem.** A process's first failover runs code that it has never run. A node of 6,000 partitions asked for new views 118 ms after a freeze, and had started them only 143 ms later, where the same work takes 17 ms once it is compiled.
Single turns of the replica took 34 and 57 ms, and each node discarded about 100 compiled methods, so healthy partitions stood still too.

**Options.**

- *A group of replicas in memory at each start* was the plan. It would need a second host for the replica in the shipped code, would miss the real journal and transport, and would compete with a restart for the cores. It was not built.
- *A real rehearsal* was chosen. A restart of all already renews every view, and a node that restarts alone is handed its partitions back. So only a process that began in an empty exchange has never changed a view.
  Once its group has 1,000 partitions, each node now renews up to 800 of its own, in which nothing has been published. That is an ordinary view change with the same leader.

**Result.** Seven nodes and the clients on twelve crowded cores, 6,000 partitions, 5,000 messages a second, one member frozen, one run each:

| Milliseconds | Without | With |
|---|---|---|
| From the first ask until every view has started, at one node | 143 | 63 |
| The slowest message | 432 | 340 |
| The others' p99 in the worst 5 s, and before | 214, 54 | 143, 48 |

**What is left.** The code that moves clients is not rehearsed, and they moved after about 190 ms in both runs. Simulated nodes do not rehearse, since they have no compiler to warm.
