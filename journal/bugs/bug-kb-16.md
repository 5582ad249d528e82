# KB-16: after a power cut, a backlog never cleared on two cores

**Found by** [a run of `storm.yaml`](../leader-changes-that-do-not-feed-themselves.md#on-real-processes), and by seed 90142 of `waves` in [the ninth promise check](../checks/the-ninth-promise-check.md).

**The run.** Seven nodes and all clients shared two cores, and were offered 1,000 messages a second. Before the power cut, their worst 30 s had carried 851 a second.
On three cores, which carried 4,759 a second, it cleared in 83 s. We argued that two cores had no capacity to spare, so that this is no bug.
A second model refuted that. The 851 is only a lower bound on the capacity, and a rate 5.6 times lower on two thirds of the cores looks like a collapse.

**The seed.** It has since held twice with seven members on eight cores, on e5fc271fd and [on f341a8261](../checks/the-promise-check-with-seven-again.md).

**In the simulator,** seven nodes started after a power cut with a waiting message in each of 420 partitions.

| Time that a node takes for a statement | New messages a second | Outcome | Changes of view |
|---|---|---|---|
| 2 ms | 10 | The backlog was gone after 38 s. | 422 |
| 6 ms | 3 | It stayed between 239 and 322 messages from 60 s to the end at 150 s. | 422 |

We first took the second run for this bug, and suspected repeated votes. But in 30 s a node received about 520 votes of each phase, which is six for each message that was logged.
Those and their envelopes took 19 s of its time, and heartbeats and probes took 10 s. So that load was the nodes' whole capacity, and no work was done twice.

The story `blackout` did not show it either, with 1.5 and 1.8 cores for a load that takes 1.2. The last partition resumed 17 and 14 s after the restart, and the nodes then worked the backlog off faster than it had come.

**The story `starved-blackout` shows it,** with about the share of a core that the run's nodes had. Each has 0.3 cores, and 1,000 messages a second take 0.22 to 0.24 of one, with a p99 under 150 ms.
After the power cut the nodes use all that they have, and acknowledge nothing for 60 s. They renew 6,000 views in the first 20 s. One traced slice then took 31 s to be proposed and 26 s to be prepared, so they seem to work on all partitions at once and finish none.
The last partition resumed 83 s after the restart, by when the load had ended. With seed 2 it was over a minute too. Part of that is cold code, which the story makes up to seven times slower at first.

**Test.** `StarvedNodesTest#everyPartitionResumesWithinAMinuteOfAPowerCut` allows 60 s.

**Fix.** With the replica's new turns and admission the last partition resumes after 52.6 s, and after 52.9 s with [fixed shares](../fixed-shares-for-recovery.md) too, so those add nothing here.
The backlog now clears, but a cold node still needs most of a minute for it. The run on two real cores was not repeated.
