# Three last settings

**Problem.** [The profile of a full node](every-pass-over-a-message.md) is flat, and that page left three leads that need no new mechanism. The JVM's options cost 6%, the two threads for clients looked full, and [short turns](who-goes-first.md) had only been tried on busy hosts.

**Outcome. None is worth shipping, and nothing was changed.** Other options for the compiler save 3.5% of a node, but faults then discard compiled code again. A third thread for clients lost. On a calm host the length of a turn makes no difference to the p99.

All runs are of b87fc61e7 on two virtual machines of 32 cores, with `tools/thin-bench 24-31 members=4 cores=6 heap=5g warmup=16 retention=10`, which gives each node two groups. Their cores waited under 8 s for the host in each run of the rig.

## Keeping untaken branches in another way

A node runs with a limit of 0 traps, so that its first failover finds the branches compiled that it needs. That limit also [turns off every intrinsic that may trap](who-goes-first.md#what-the-jvms-options-cost).
The optimizing compiler leaves a branch out only if the profile shows it to be untaken. So we kept the usual limits, and stopped the counting of branches with `-XX:-C1ProfileBranches` ([the patch](uncounted-branches.patch)).

Half of the members had the new options, at 110,000 a second. The halves changed places for the second run. Cells are their CPU over the other half's, in three steps of 5 s.

| The new options are on | A node | Its replicas |
|---|---|---|
| The odd members | 0.962, 0.943, 0.970 | 0.90, 0.89, 0.92 |
| The even members | 0.963, 0.982, 0.964 | 0.92, 0.93, 0.92 |
| The usual limits alone, from an earlier run | 0.944 | 0.86 |

That is about two thirds of what the usual limits gain. Then `tools/fault-run pause` ran once with each, and the nodes logged with `-Xlog:deoptimization=debug`.

| | Lines in the seven logs, from the first freeze on | Slowest with one frozen, and with two | The cores waited for the host |
|---|---|---|---|
| As shipped | About 150 | 424 and 623 ms | 65 s |
| Uncounted branches | About 2,600, mostly at the freezes and returns | 379 and 721 ms | 2 s |

*Wrong guess:* that no branch is left out once none is counted. The interpreter still counts some, and the compiler also speculates on types. We did not sort the log by reason.
The one pair of delays decides nothing, since the shipped options met the busier host. But the count shows that the purpose of the limit is lost, so **the options stay.**

## A third thread for clients

At 170,000 a second the two threads for clients run or wait for 93% of the time. These are single runs on one machine, in this order, with steps of 5 s. Cells have the p50 and p99 in ms, and a member's cores.

| | 110,000 | 170,000 | 200,000 |
|---|---|---|---|
| As shipped | 19, 41; 4.09 | 69, 145; 5.14 | 190,000 carried |
| `clients=3` | 22, 47; 4.53 | 142, 438; 5.16 | 181,000 carried |
| Turns of 20 ms for the store | 18, 39; 3.88 | 54, 120; 5.11 | 192,000 carried |
| Turns of the usual length for all | 18, 39; 3.69 | 44, 96; 5.03 | 71, 147; 5.17 |

With three threads, those took no more CPU at 170,000 than two had, and waited four times as long for a core. So two threads were not the limit. They look full because a thread with less time joins more frames into one write.
The machine was also slower in that run, as the replicas' 1.06 cores against 0.95 show. The third thread thus gained nothing that we could see, and its loss is not proven.

## The length of a turn, on a calm host

The last row above seemed to show that short turns harm a full node. *That was a wrong reading.* The same setting took from 3.6 to 4.4 cores at 110,000 within one run, though the host reported no wait.
So [a script](switching-turns.patch) changed all nodes' turns after every step of 4 s, in both orders. Cells have each step's p99 in ms.

| | 110,000 a second | 160,000 |
|---|---|---|
| Short turns, as shipped | 38, 32, 35, 47 | 252, 103, 119, 103, 120 |
| Turns of the usual length | 38, 35, 35, 51 | 120, 115, 104, 135, 92 |
| Short turns, and 20 ms for the store | 35, 38, 52, 49 | 105, 99, 165, 145, 153 |

**The three cannot be told apart,** so the store does not get its long turns back. Short turns stay only because they shorten the rounds of votes on crowded cores, and because every recent run with faults had them.
They have still shown no gain in any p99. If runs of `tools/fault-run busier` show none either, all of `Urgency` but the niceness should go.

## A machine that reports no wait can still be slow

In these runs a node's CPU for the same work drifted by a fifth within a minute, and so did that of the rig's clients. Other tenants probably share the host's caches and memory.
Near its limit a node turns a fifth more CPU into several times the delay. So separate runs cannot show a gain under a fifth. Use `odd=` for CPU, and switch within one run for delay.
