# A frozen member, in a third of a second

**Problem.** While one of seven is frozen, 37% of deliveries wait for someone to notice: its partitions, its publishers and its
subscribers. So the time to notice is the run's p99. It was 0.6 s at the nodes and 0.7 s at a client, and a client that chose a second
frozen member waited 0.8 s more. Each idle publisher pays once too, which kept the p99 of single seconds at 730 ms for three seconds.

All figures are single runs of shortened workloads, with all 17,200 clients and `--share-verification`. **The machine was also
building**, and in most runs 22 to 31 of its 32 cores were busy, so they compare only roughly. No run had a failed publish, an
undelivered message or a violation.

**Decisions.**

- *Timers follow what was measured.* A busy peer is missed after 250 ms, or twice the longest recent gap, or three times the median
  leader's worst delay (`HeartbeatGaps`). A client pings after 60 to 300 ms and waits 100 to 400 (`SilenceEstimator`). The upper limits are the old
  timers, so load, distance or a liar can bring back the old times and no worse. The floors are guesses at several collector's pauses.
  A client that is wrong loses a handshake, and does not move if its member answers first.
- *Two may freeze together.* A subscriber pings its witnesses half way through its wait, and a publisher tries a second member early.
- *Nothing is queued for a member that all miss.* On waking it used to work through up to 40 MiB from each peer, flat out, and on a
  shared disk and processor everyone felt that. Fetching is paced. It also keeps proposals that it cannot use for 1 s, not 30.
  The first version spared any member that this node missed, which turned a cut in one direction into one in both.
- *The pace of votes rises slowly.* A burst of view changes made turns late, and held the pace at its longest for over a second.
- *A node that cannot keep up says so.* On separate machines, two nodes fell 40 s behind while calling themselves current, and kept
  their subscribers. Delay alone is no reason, as liars can cause it: the node must also be short of disk speed or CPU.
  This has been tested in simulated time only.

| Scale 0.08: one frozen for 10 s, later two for 6 s | p99 of the run | Longest | Resumed in | Others' p99 (before) |
|---|---|---|---|---|
| Fixed timers | 461 ms | 1.83 s | 0.91, 1.81 s | 95 (37), 106 (34) ms |
| Measured timers | 112 ms | 0.83 s | 0.83, 0.67 s | 105 (65), 71 (41) ms |

Most of the affected messages now take 0.25 to 0.35 s at worst. The longest waits are probably those of clients with no quick answer
on record. After a return from 10 s, the others' p99 in the first three seconds was 126, 96 and 69 ms with the queues, and 63, 36 and 51
without. After a pause of only 4 s it was still 114 to 154 ms in the first second.

At scale 0.2 the machine had no core to spare, and p99 was over 200 ms before any fault. One member resumed in 1.4 s and two in 2.6 s.
The others' p99 was 2.4 and 4.3 times that before, and when the two returned the exchange fell up to 4 s behind. No node passed 1,895 MB.

**The others' p99 still misses 1.5 times**, in the window that holds the first second. A trace of each stage at scale 0.1 shows why:

| Means, in ms | Before | 0.2 to 0.5 s after the view changes begin |
|---|---|---|
| Share of time that the replica's thread is busy | 30% | 65 to 85% |
| A sync; the pace | 2; 5 | 3.5; 9 |
| A proposal's way to the follower's replica | 2 | 13 to 20 |
| From proposal to certificate | 21 | 135 to 165, or about 90 at the second freeze |

Some 500 view changes come at once, the compilers take 5 to 7 cores, and over a thousand clients shake hands, all on the same
machine. The timers' scan and the counting of asks were then made cheaper; the gain was not measured by itself.

Much of the burst is code that runs for the first time. In one run at scale 0.1, each member in turn froze for 3 s:

| Freeze | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|---|---|
| The others' median in its worst 0.2 s, in ms (about 28 before) | 184 | 77 | 157 | 44 | 45 | 59 | 59 |
| Resumed in, s | 0.8 | 1.2 | 0.9 | 0.8 | 0.9 | 0.8 | 1.1 |

So rehearsing a failover as a node starts is the most promising next step, and [separate machines agree](the-first-failover.md). The worst first freeze seen at this scale had a median of 395 ms.
In the even freezes the pace rose at once, as it used to, and no difference showed, so the slow rise is unproven. In the second
after each return the median was 59 to 109 ms, and every stage was slower alike, syncs included, as on a machine with no core to spare.

*Tried:* `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`. The compiler did about a third of the work, and the burst was no smaller
(others' p99 194 ms against 105). The options do not ship.

*Weighed, not built.* A standby connection for each publisher would double the connections to save a handshake of some 10 ms. Clients in one
process could share what they notice, but that helps a benchmark far more than real apps. One ask for all of a member's partitions would
halve the statements, at the price of a second mechanism.

## Liars

At scale 0.1, from 10 s into the fault, the p99 of single seconds under `equivocate` was 37 to 58 ms, against 37 to 53 before. Under
`tamper` it was 38 to 57 ms from the fifth second to the tenth, and then 69 to 144, beginning in the very second in which the disk's writes went
from 0.1 to over 1 ms. The first seconds are what is left: `censor` 1.7 s, `stale` 1.2 s for most subscribers and 3 s at worst, and
`drag` three seconds of 0.65 s. `spam` deposed nobody, and took 2.5 s at worst; from 10 s on, single seconds had a p99 of
115 to 178 ms, against 88 to 145 just before. Those timers are unchanged, since a liar can always stay just inside them.

## After a power cut

Cold nodes used to time each other out while they renewed every view, so for 15 s after a restart a replica's patience is 2 s at least.
And the journal is now decoded on several threads. At 15,000 messages a second, in seconds from the command to start:

| | Five nodes current | Acknowledgements at half of the rate | Backlog gone | Leader changes |
|---|---|---|---|---|
| Before | 5.5 | 9 | 15 | about 3,000 |
| With the patience (and the compiler options above) | 5.3 | 8 | 13 | 212 at most |
| And the threads | 3.9 | 6 | 15 | 1,650, as two members came 2 to 3 s later |

That is within 3.5 s of a quorum being up, but `resume_s` counts the start too, and **misses 5**. Of the 3 s before a node listens, about half is
loading classes and native libraries, which an ahead-of-time cache made by a training run should shorten. The tail is some 60 CPU-seconds
of handshakes, 25 of key agreements and over 100 of compiling.

## An honest leader that proposed twice

A proposal leaves before its leader's sync. A power cut could take with it the creation of the partition, or the leader's entry into the view, and
the leader would then begin afresh and propose another batch for the same place. The simulator now checks for that (`NO_RIVAL_PROPOSALS`), and
found the first case in 1 of 2,400 seeds. The second was found by reading. A first proposal now waits for that one sync, which is usually over by then.
