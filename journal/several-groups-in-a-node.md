# Several groups in a node

**Problem.** One replica's thread gives way at about 110,000 messages a second, while half of six cores are idle. A prototype that ran two groups in one process carried 200,000 on the same cores.
It could not ship: one group's restart closed the other's sockets, each group believed that the whole heap and disk were its own, and every group cost its operator another file, service, port and set of commands.

**Outcome.** A node hosts a list of groups, which start and stop without each other. A founding can offer one for every four cores, but the guide [does not make that the default](every-pass-over-a-message.md#several-groups-are-still-not-the-default). **A quiet node is no cheaper than it was**, and a second group makes it a third dearer.

## How groups share threads

A node used to close its sockets and drop its timers by ending its threads. That is no longer possible.

| Way | Why, or why not |
|---|---|
| Share nothing, as the prototype did by default | It gains as much with two groups, but takes about 25 threads for each. Nothing would pace the backlog readers of all groups together. |
| Share the threads, and have each part close what it opened | Six classes would each need a flag, and a forgotten redial would keep a dead node calling with a retired key. |
| **A share is a `Transport` of its own on the same threads** | Closing it drops its tasks and closes its sockets, exactly as the end of the threads did. No user of a transport changed. It costs a small object for each task. `WorkerShare` does the same for the pools that read. |

A group keeps its replica, its disk thread and its watcher. Its votes would otherwise wait for a neighbour's sync, and its health would be judged by a neighbour's stall.
The lanes that have one thread (`votes`, `data-out`, `views`, `history-out`) get one for each group, up to a quarter of the cores, so that the next single thread is not the next limit. That number was not tuned.

## Budgets for the sum (P9)

| Budget | Held for the sum by |
|---|---|
| Partitions, rows, batches and slices in the heap | A floor of 6.8 GB and 6.4 more for each further group |
| Unfinished frames | One budget for each member, across all ports |
| Connections, open files, clients' backlogs, the disk's speed, the scrub | An equal part for each group |
| The disk's reserve | Each store counts every group's |
| Members' shares of the disk | The founding divides `--disk` by the groups of one host |

*Wrong first try:* the budget for frames was divided too. With eight groups in 512 MB, a part was no larger than one frame, so an honest app's largest message would have been refused.

The other way to bound the heap was to divide the founding limit of partitions by the groups of a node. Then 8 cores would not need 22 GiB. But the roster would have to state how groups lie on machines, which a move changes,
and it is a new rule for the governance log. Machines of 8 cores mostly have 32 GiB. A member with 143 groups would need 915 GB under the founding limits, so it must lower `partitions`. Even then each group keeps 1.1 GB for the liars' batches and slices.
Those allowances are part of the protocol's pacing, and nobody has tried to share them. **That is the next obstacle to 143 groups**, together with 2,700 open files for each.

Budgets are divided by the number of groups at the start, and a node never hosts more than that. Dividing anew would mean shrinking budgets that are in use. A restart with a hand-over fails no publish, so it is the simpler way.

## What the operator sees

| Question | Chosen | Not chosen |
|---|---|---|
| The configuration | One file, in which `keys` and `data` are folders with a part for each group | A section for each group is unreadable at 143. Siblings such as `data-g1` would land outside a volume that is mounted at `data`, and be lost with the container. |
| Keys | One file for each group | Deriving all from one seed keeps today's file, but the machine that gives a group away could still sign for it. |
| Asking for them | `tally keys node --groups auto` | A plain `tally keys node` that offered several would take ports that scripts have given to others. |
| Stopping one group | The node follows the list in its file | A signal needs an unsupported API and cannot name a group. The HTTP port has no login, so it must change nothing. |
| A group that cannot start | The others go on, `/ready` fails, and an alert fires | To exit would stop its neighbours for one bad folder. |
| A failed write, or a bug | The process halts | Threads cannot be killed, and the group's state can no longer be trusted. |
| A recovery's report | It needs `--groups` | By default it would halt healthy groups. |

*A mistake, found while adapting the promise check:* a store with a damaged index stops once, and mends it at its next start. A service manager gave a lone group that next start, and nothing gave it to one of several. It is now tried again every 5 s.

"Nearly full" is 60% of the replica's time, by the median of five minutes. On the thin rig a replica was healthy at 65% and gave way before 80%, so the old alert at 90% could hardly fire before the backlog did.

Topics are placed as [before](placing-by-load.md): the command goes by load, and the library and the gateway by the number of partitions. A topic lies in one group unless it is spread or grown, so a single busy topic gains nothing by default.

## What a further group costs

An app that uses them all. Seven nodes hosted four groups on 16 cores of a busy host, with data in memory. A topic of 8 partitions was spread over 1, 2 or 4 groups. A cell is the median of three, in seconds elapsed and of the command's CPU.

| Groups | 1 | 2 | 4 |
|---|---|---|---|
| `tally publish`, 16 lines | 1.5; 1.05 | 2.0; 1.11 | 1.6; 1.12 |
| `tally subscribe`, 16 lines | 1.5; 1.15 | 2.2; 1.26 | 2.2; 1.27 |
| `tally publish`, 100,000 of 1 KB | 10.2; 7.2 | 10.8; 7.2 | 12.0; 7.5 |
| `tally subscribe`, the same | 3.7; 5.3 | 3.7; 5.3 | 3.5; 5.3 |

Its CPU rises by a tenth at most. The elapsed times varied by up to a factor of two from round to round, so they show no more than that groups do not make one app faster. By design it holds f + 1 connections in each group, which was not counted.
A crowd of idle apps pays more: the 1,800 below took 1.5 times the CPU with two groups.

A quiet node. This is `quiet.yaml --scale 0.008 --client-scale 0.1`, which is 20 messages a second, on disk, in one run each on 16 cores of a busy host. Cells are ms of CPU a second in one node.

| Groups | All | Compiling | `replica` | `votes` | `disk` | `clients` | Envelopes signed a second | p99 | Memory |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 272 | 77 | 68 | 67 | 26 | 16 | 69 | 60 ms | 539 MB |
| 2 | 362 | 89 | 95 | 90 | 32 | 23 | 82 | 62 ms | 680 MB |

## A quiet group: the aim was missed

The aim was 0.1 core at 20 messages a second, with the default groups. Nothing was built for it, because no cheap change comes near.

At that rate every message is a wave of its own: three syncs, three signatures, 14 checks and about 36 socket calls in each node, all on cold caches. That is about 4 ms, or **0.08 core before any heartbeat or compiling**.
Fewer waves would mean holding messages for 50 ms and more, which the aim rules out. The profile of the rest is flat. These are its largest parts, as shares of the node with two groups:

| Part | Share | What could be done |
|---|---|---|
| Compiling, 25 to 70 s after the start | 25% | Nothing. It presumably fades, and no run was long enough to show it. |
| The replica's ticks and heartbeats | 7% | Slower heartbeats while nothing waits. Failure detection rests on them. |
| Checks of envelopes | 9% | Eight of a wave's 14 are needed. The rest witness the slowest peers' counters 20 ms later, and could wait for a second. It bears on P7. |
| Waking the replica, 24 times a message | about 6%, estimated | A vote that completes no quorum wakes it unless waves follow each other closely. It could wait for the next tick. |
| Waves that carry only checkpoints | 13 to 27% of the waves, by the count of envelopes | They could ride with the next message. It matters only at short retentions, such as this workload's 40 s. |

All of them together would leave a warm node at about 0.15 core with one group, by estimate. To reach 0.1 takes a round less, or a cheaper way to wake up.

## Faults with two groups

Each member's one process hosted both groups.

| Run | Machine | Result |
|---|---|---|
| `power-cuts.yaml` at 0.02 of its rate and clients | Crowded | No violation, and none of 5,842 messages unanswered or undelivered |
| The promise check's `liars rate=200 rounds=6 seed=64549` | 16 cores at a load of 70 to 180. A node got 0.2 core, where the check asks for 8 idle ones in all. | **Failed** with `P8_STALL`: waits of up to 61.7 s against a limit of 60. Nothing was lost or wrong. |
| The same options and seed | 8 cores of its own | Held. The longest wait was 19.5 s. The seed did not draw the same faults, and the first run had no control with one group, so starvation is the likely cause and not a proven one. |
| `crashes gap=3` | 8 cores of its own | No verdict. A limit on the run's time ended it 2 s into its last reading. |
| `crashes`, `disks`, `network` and `hiccups`, with seed 66560 | A calm machine of 32 cores, 8 for each | All held, with 745,000 acknowledged messages. The longest wait was 15.4 s. |
| `tools/fault-run liars` and `power`, at 0.4 of their rates | 16 cores of a busy host | No violation, and nothing unanswered or undelivered. After the power cut the slowest message took 16 s. |
| `tools/fault-run pause`, with 17,200 clients | That calm machine, pinned to 3 cores a node | No violation, failure or undelivered message. **But the p99 was 897 ms before the first fault**, and the slowest message took 3.2 s. |

The last run is why the guide still founds with one group. Three cores call for one group and not for two, and both nodes and clients waited long for cores, so it may only show that.
But it had no control, and it may also show what 17,200 clients pay for a second group. The next step is that workload with one group and with two, in turn, on nodes of six cores or more.
A [second reader](checks/testing-groups-in-a-node.md#whether-several-groups-can-be-the-default) ran that control on smaller nodes, where two groups fell behind and one did not.
