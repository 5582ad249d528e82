# Failing over, and coming back

These were the first steps. The timers have since been [shortened](a-frozen-member-in-a-third-of-a-second.md).

**Problem.** In [the fault workloads](the-fault-workloads.md) a frozen member's partitions took 1.6 to 2.1 s to resume, and two took 2.4.
Some runs without a fault changed leaders, and the timers and heartbeats took 13% of the replica's thread.

All figures are single runs with all 17,200 clients and `--share-verification`, of workloads cut to one or two faults, on 32 cores.
*Quiet* means that nothing else ran on the machine. Much else changed between the runs.

**Decisions.**

- *A silence counts after 0.6 s if a quorum is being heard*, and the node itself has not just stalled. Otherwise it is 1 s, as before.
- *Slices that wait for a silent leader are not shown to all.* One ask is enough for the others to join, since they miss it too.
- *A client gives a ping 0.4 s*, and a subscriber moves to the witness that it heard from last, because the other may be frozen too.
- *A returning node fetches at a pace set by live traffic*, and is current only once it is within about a second of its peers. Before,
  it was current on reaching the heights of the moment it returned, however long that had taken.
- *Slices are sent to their leader again as soon as it is back in touch.* They used to wait a patience, which the backlog had stretched.
- *After an outage of everyone, a client tries home first and is four times as patient*, so that it shakes hands once.
- *Heartbeats say how long a sync has been going.* One overloaded run changed 2,963 leaders when nothing was certified for about four seconds
  and the disk was saturated. Patience had been capped at 2 s in a stall, as lost votes look the same. `ShunningTest` has the case.
  Patience also follows the mean delay now. Neither has been measured at saturation on real processes.
- *Heights are compared in one array, and a calm replica looks at its timers every 100 ms.* The saving was not measured by itself.

| Run | Resumed in | The others' p99: before, worst 5 s during, and after |
|---|---|---|
| One frozen, 0.1, quiet | 1.4 s | 60, 317, 639 ms |
| One frozen, 0.12, quiet | 1.5 s | 60, 305, 94 ms |
| One frozen, 0.1, beside other work | 1.6 s | 68, 436, 145 ms |
| Two frozen, 0.1, quiet | 1.9 s | 41, 171, 1,286 ms |

The target of 1.5 times is **missed** in the windows that hold the first second or two; after that p99 is normal. The two large figures
for *after* began some 7 to 9 s after the return, with the brokers' CPU falling. That is how these machines behave when their disk has
taken too much, and the run with a disk known to be healthy did not show it, but it was not confirmed there. A returning node
reached 2.5 to 3.2 GB, because it keeps the proposals that it cannot yet use. It caught up on 15 s in 13 s, and in 32 s in the first run.

**Where the first seconds go.** In the ten seconds around a freeze, the six other nodes spent about 10 more CPU-seconds compiling,
2.6 on 3,000 handshakes and under 1 on view changes. The compiler leaves out branches that were never taken, and a failure takes them.

*Tried:* `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`. The extra compiling went away. The others' p99 was 193 against 317 ms in
one pair of runs, and 385 against 305 in another, where the host was short of CPU. That is no result, so the options do not ship. They
deserve a proper comparison, and so does moving handshakes off the threads that serve clients.

**Blackout**, at 0.1, quiet, in seconds from the end of the fault:

| | First acknowledgements | All waiting messages delivered |
|---|---|---|
| Three members cut off for 12 s (two runs) | under 1 | 4 to 5 |
| All seven down for 4 s (three runs) | 4 to 5, which is about 2 after the nodes are current | 14 to 16 |

The tail after a power cut is 21,000 handshakes of about a millisecond on each side, let in between the turns of busy loops, on seven
cold JVMs that share the machine. In a run beside other work the accept queues stayed full for 14 s and no core was idle; at 25,000 messages
a second it took 24 s. One quiet run also changed 501 leaders just after the restart.
