# Waves on separate machines

**The questions,** written before any machine was borrowed. On one machine all nodes share a clock, a scheduler and a loopback without delay, and seven nodes with their clients fill 32 cores at about a third of the peak.

1. Do waves stay in step between separate clocks, and what does one group of 8-core machines hold? `fd4d0370` had a p99 of 105 ms at 25,000 messages a second, and the target is 100,000 at 60 ms.
   What does a frozen member cost there? This takes seven nodes of 8 cores, and seven machines for the 17,200 clients.
2. Does a governance tree of three steps work under load, while one member's 22 nodes freeze, return and change their keys? This takes 154 nodes of one core, which one machine cannot run at a tenth of the peak.
3. What is the p99 at the whole peak with all clients, calm and while members freeze, on three machines of 8 cores a member?

The first run of the 154 nodes raised a fourth. Its change of keys cost 16 s, because all publishers renewed the proofs of their topics at once. What is left once they spread that over a minute?

**The answers.** The checker judged every run on separate machines, and found no broken promise. The new code was mostly quicker than the old on the same machines, but every target for delay was missed, on hosts that were far busier than before. The runs took 350 core-hours.

## The machines

They are virtual machines on shared AMD EPYC hosts, with 4 GiB for each core, as [before](runs-on-separate-machines.md#the-machines). The data was on disk, and chrony held the clocks within about 0.1 ms.
Nodes had the Java options of a lone node, and the start cache except on the machines of one core. Clients in one process shared their checks of signatures.

- **The hosts were busy.** In every run of one group, one to four of its seven machines lost 2 to 5 of their 8 cores for long spells. The earlier runs lost a tenth of a core on average.
  After the first two runs we added four machines, gave up the four worst, and made the seven quietest the nodes. It hardly helped, since the loss moves from machine to machine. The tables give it as *stolen* cores.
- **The network is a tunnel that runs on each machine's own cores,** and takes about one of them. With plain TCP from seven machines to thirteen, each sent 480 MB/s, and 500 to 760 at most. A datagram's round trip was
  1 to 3 ms when they sent 80 MB/s, and up to 8 ms at 480. Beside the nodes it was 2 to 5 ms at 25,000 messages a second, and 5 to 10 above that. A node never sent more than about 350 MB/s, so the tunnel's bandwidth was not the limit.

## One group

`peak.yaml` with a fifth of the clients rose to 25,000 messages a second, stayed there for half a minute, and then took three steps of 16 s. The old and the new code ran in turn.
Each cell is the middle second's p50 and p99 in ms, which is kinder than the p99 of all messages.

| Run | 25,000 | 50,000 | 75,000 | 100,000 | Failed publishes | Leader changes | Stolen, in all |
|---|---|---|---|---|---|---|---|
| `1c19f6bcf` | 28, 61 | 45, 106 | 96, 2,580 | 254, 10,600 | 8,994 | 4,703 | 3.4 |
| `fd4d0370` | 46, 92 | 107, 475 | 381, 7,430 | 860, never | 55,279 | 857 | 6.4 |
| `1c19f6bcf`, with a profiler in one node | 35, 78 | 58, 161 | 120, 419 | 581, 12,100 | 0 | 4,194 | 5.5 |
| `fd4d0370` | 46, 90 | 99, 359 | 340, 6,340 | 465, 12,700 | 28,507 | 857 | 5.9 |
| `1c19f6bcf` | 35, 81 | 46, 93 | 87, 167 | 203, 3,880 | 0 | 2,571 | 3.8 |
| `fd4d0370` | 33, 72 | 66, 143 | 210, 618 | 676, 6,720 | 0 | 1,932 | 3.3 |
| **Median, new** | **35, 78** | **46, 106** | **96, 419** | 254, 10,600 | | | |
| **Median, old** | **46, 90** | **99, 359** | **340, 6,340** | 676, 12,700 | | | |
| New, with waves of 16 ms | 44, 100 | 78, 154 | 344, 4,830 | 1,140, never | 38,992 | 5,998 | 8.5 |
| New, on the first machines, with steps of 20 s and one more to 125,000 | 43, 81 | about 48, 100 | about 130, 570 | about 320, 32,000 | 78,518 | 4,881 | 6.4 |

**The target of 100,000 at 60 ms is missed.** Between separate clocks the waves showed no fault. The new code carries 50,000 a second at about the delay at which the old carried 25,000, though the old had the worse hosts twice.
In the last pair, whose hosts were alike, it carries nearly half as much again. A node uses 1.5, 2.0, 2.5 and 2.8 cores at the four rates, and the old one 1.8, 2.6, 3.0 and 2.9. In overload the new code changes more leaders, mostly away from the machines that are starved.

**No thread is full when the group falls behind.** These are the first run's middle node.

| Messages a second | Cores: `replica` | `clients` | `disk` | `data-in` | `store` | `votes` | Median ms: propose | prepare | commit | certify | sync | Envelopes a second |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 25,000 | 0.33 | 0.29 | 0.14 | 0.20 | 0.17 | 0.22 | 8 | 5 | 4 | 3 | 0.5 | 373 |
| 50,000 | 0.44 | 0.51 | 0.34 | 0.28 | 0.15 | 0.18 | 11 | 10 | 7 | 6 | 1.4 | 274 |
| 75,000 | 0.57 | 0.50 | 0.39 | 0.36 | 0.22 | 0.12 | 22 | 27 | 21 | 16 | 2.8 | 114 |
| 100,000 | 0.65 | 0.56 | 0.41 | 0.37 | 0.28 | 0.10 | 39 | 66 | 48 | 38 | 6.8 | 66 |

By its busiest thread a node should reach about 150,000, and by the tunnel 170,000. But every round of votes grows. Our reading is that a small COMMIT or ATTEST waits twice behind the proposals of later waves: in the replica's inbox, where the p99 is 30 to 140 ms,
and on the disk thread, which packs, writes and syncs them first. Each round then waits for the fifth node of seven, and one or two are always starved. The longer the rounds, the larger the proposals in the way. To let votes overtake proposals was not tried.
The profile is flat: its largest leaves are `pwrite` with 7% of the node and `send` with 2%. A node sends 2.8 KB for a message, half of that to clients.

| Tried | Result |
|---|---|
| Waves of 16 ms, for fewer packets and syncs | A tenth less CPU in the node and the tunnel at 25,000, and 9 ms more delay. It held no more, but its hosts were the worst of all. |
| A page cache that is full beforehand, since these hosts are slow to hand out fresh pages. All runs from the third row on had it. | The disk thread went from 5.0 to 4.5 µs a message, and the delay did not change. So that was a wrong guess. |
| Two groups on each machine | Our script started only the first group's nodes, so 2,405,972 publishes failed and the run says nothing. It was repeated at the whole peak. |

### Frozen members

This is `pause.yaml` at 25,000 messages a second with all clients, at `1c19f6bcf`. No publish failed. The target is 300 ms for the slowest message, and 1.25 times the calm p99 for other traffic. **Both are missed.**

| Run | Calm p99 | Slowest with one frozen; at its return | With two; at their return | Others' p99, before and at worst: one; two | Stolen, in all |
|---|---|---|---|---|---|
| On the first machines | 92 ms | 872; 979 ms | 449; 459 ms | 91 to 406; 72 to 216 ms | 7.5 |
| On the second | about 200 ms | 745; 664 ms | 950; **9,568 ms** | 199 to 342; 138 to 463 ms | 6.9 |

Even the calm had messages of 580 and 640 ms, and about every 10 s hundreds of clients left a member that had not been frozen by us. So these hosts cannot show 300 ms.
In the first run the leaders missed the frozen member after 110 to 164 ms, and half of its publishers had moved after 164 ms. The slowest messages of each 100 ms from the freeze took 579, 563, 454, 246, 202 and 100 ms.

The 9.6 s came about like this. With two frozen, every quorum needed a node that had lost 3 of its cores, and the p50 was 135 ms. When the two returned, that node served their catch-up like the other four. Within two seconds a round of COMMITs took 125 ms and not 26.
About 4,000 clients then moved among the five, as each found its own slow. It ended at once when both were current, after 15 s. A node that a bare quorum waits for should not serve history, but that is not built.

## 154 nodes

There were 22 groups on machines of one core, and ten machines of 4 cores for the clients. `pause.yaml` rose to 25,000 messages a second in 50 s, and ran for 240 s, of which 80 are warm-up. One member's 22 nodes froze from second 110 to 130.
From second 150, `tally propose node` gave them all new keys, five members approved, and the change was enacted at about second 175. At second 205 a topic was created in all groups, and written to. Afterwards all 5.4 million messages were read back from each member.

| Run | Calm p99 | Slowest message: calm | Frozen | Return | Change of keys | New topic |
|---|---|---|---|---|---|---|
| `eb4c4996f`, all clients | 408 ms | 1.5 s | 2.8 s | 2.5 s | **16.1 s** | 1.4 s |
| With renewals spread out, on other machines | 680 ms | 2.2 s | 5.9 s | 8.8 s | 8.7 s | 1.5 s |
| The same with a tenth of the clients | 457 ms | 1.6 s | 3.4 s | 1.6 s | 4.6 s | 2.1 s |

**No publish failed and the checker found nothing, but the limit of 2 s is missed.** In the warm-up, while the code was being compiled, the slowest messages took 7 to 14 s.

**The machines were full.** Of each one's core, the node had 0.31, the tunnel 0.32 and the rest of the machine 0.12, and the host took 0.18. On average 2.7 of a node's threads were waiting for it. A vote costs the same for 1,100 messages a second as for 25,000, so a message cost a node 279 µs.
At any moment a few nodes had stepped down for want of CPU. Whatever a fault adds must then queue, and the slowest message is that of the worst of 22 groups. An idle machine used 0.2 of its core, with the tunnel and the benchmark's own process.

**The tree was not the trouble.** All 154 nodes logged the new epoch within about a second. `roster enact` had every group's confirmation after 6 to 10 s, and `roster status` showed the change complete 6 to 13 s later. Creating the topic took 3 to 4 s. Each figure includes about 2 s for starting the command.

**A change of keys set off a crowd.** A receipt carries the proof of its topic, and a publisher renewed that as soon as it heard of new keys. So 15,200 publishers each opened a connection in the same second. One that asks before the new checkpoint has reached that group must replay the governance log.
Now each waits for a random 2 to 60 s, unless one more change could leave its receipts inconclusive. With four members that is always so, and nothing changes.
In the 20 s of the change, the other members' nodes spent 43 CPU seconds on handshakes where they had spent 62, and 22 on reads for clients where they had spent 38. The worst 5 s had a p99 of 4.9 s at most, and not 9.1, although the second machines were slower.
That is one run each, and the second also had half an hour's other changes. What remains is a restart of 22 nodes, which were away for about 6 s and lost all their clients at once.

### What status showed

`tally status` took 4 to 11 s, and printed 7 lines for the members and up to 20 for unwell nodes. During the freeze it showed that member with 22 of 22 not answering, listed first the groups that had a second node out, and had a test message acknowledged in every group.

Once it was wrong. It called a group halted in which two more nodes had stepped down, while that group acknowledged publishes in every second. Such nodes say that they are catching up, but still vote. This is [a known issue](bugs/bug-new-status-1.md).

### Rehearsals

Two rehearsals on one machine had 14 nodes, and 100 and 50 messages a second. In the first the checker refused all 4,880 receipts, because [it knew only one roster](judging-a-history.md). The second found nothing. Their slowest messages took 0.6 and 1.1 s.

## The whole peak

These are `peak.yaml` and `pause.yaml` as they ship, with all 17,200 clients. One group had not held 83,000 messages a second, so the main runs used the layout of [the earlier ones](runs-on-separate-machines.md): eight machines of 4 cores a member, and 21 of 8 cores for the clients.
For three machines a member, the two sets changed places. The rows are in the order of the runs, and only the first `pause` was read back. Every report says that a thread of the generator waited for a core.

| Workload | Commit | Machines a member | p50 | p99 | Slowest | Middle second's p99 | A node's µs a message | Failed publishes |
|---|---|---|---|---|---|---|---|---|
| `peak` | `ba544d2fa` | 8 of 4 cores | 54 ms | **190 ms** | 1.2 s | 136 ms | 45 | 0 |
| `pause` | `ba544d2fa` | 8 of 4 | 60 ms | **451 ms** | 4.5 s | 196 ms | 41 | 0 |
| `peak` | `fd4d0370` | 8 of 4 | 74 ms | 1.3 s | 21 s | 1.1 s | 53 | 0 |
| `peak` | `ba544d2fa` | 3 of 8 | 909 ms | never | never | 42 s | 34 | 165,502 |
| `peak` | `ba544d2fa` | 8 of 4 | 49 ms | **147 ms** | 1.1 s | 122 ms | 44 | 0 |
| `peak` | `ba544d2fa` | 3 of 8, with two groups on each | 291 ms | 43 s | never | 27 s | 41 | 93,558 |
| `pause` | `fd4d0370` | 8 of 4 | 114 ms | 2.9 s | 19 s | 772 ms | 48 | 0 |
| `pause` | `ba544d2fa` | 8 of 4 | 67 ms | **3.9 s** | 17 s | 2.5 s | 41 | 0 |

**Three machines of 8 cores a member do not hold the peak here.** A node used 2.4 cores and the tunnel 1.4, and the host took 0.9. The tunnel's busiest thread ran for 70 to 80% of the time, and a bare datagram's round trip rose to 21 ms, or 29 with two groups on each machine.
So with all clients the tunnel is the first limit, and a second replica thread did not lift it.

**Eight of 4 cores hold it, at three to four times the target of 50 ms.** Earlier code had 54 to 69 ms in this layout, when the hosts took 0.04 to 0.14 cores from a node. Now they took 0.2 to 0.3, and up to 2 from the worst, and `fd4d0370` had a p50 of 74 ms where the new code had 49 and 54.
Its tail of seconds came while two load machines had round trips of over 120 ms, so that is no fair comparison. In its best 10 s the middle second's p99 was 200 ms, and in the new code's 107.

A node used 1.3 cores and the tunnel 1.0. It sent 87 MB/s, wrote 110, and held at most 2 GB. For a message, `replica` took 9.5 µs, `clients` 8.4, `votes` 5.8, `data-in` 5.7, `store` 4.5 and `disk` 4.3.
Proposing, preparing, committing and certifying took 12.6, 9.5, 6.9 and 5.6 ms at the median, a sync 0.9, and a datagram's round trip 3.8. Seven trips and three syncs thus account for 16 ms of the 49.

| `pause` | Calm p99 | Slowest with one frozen | At its return | With two frozen | At their return | Others' p99, before and at worst: one; two |
|---|---|---|---|---|---|---|
| `ba544d2fa` | 260 ms | 0.75 s | 4.5 s | 0.91 s | 3.4 s | 154 to 197; 92 to 317 ms |
| `fd4d0370` | 471 ms | 6.5 s | 4.1 s | 19.1 s | 17.3 s | 272 to 1,130; 606 to 5,540 ms |
| `ba544d2fa` | 7.6 s | 15.2 s | 1.5 s | 16.5 s | 15.2 s | 236 to 248; 126 to 3,100 ms |

**The target of 300 ms is missed.** The failover itself cost 0.7 to 1.0 s in the three freezes in which it can be seen. Two other things cost far more.

- **Subscribers fell behind while acknowledgements were prompt.** In the first run that was the busiest topic alone, from second 71 to 87, and no acknowledgement took over 1.2 s meanwhile. In the last it began before any fault and lasted until second 60, and no acknowledgement took over 2 s.
  Both times one or two load machines had a round trip of 50 ms. That is the likely cause, but we did not trace those subscribers to them.
- **A bare quorum goes at the pace of its slowest node.** In the last run, 12 s into the freeze of two, the host took 1.8 of the 4 cores of one of the five others in group 1. Its syncs took 21 ms, and that group's publishes waited up to 16 s. Such a group has three members in trouble, which is more than it is built for.

## What is left

Nobody has measured any of this on cores and a network of their own, and that would say more than further runs here. Two changes suggest themselves: votes that overtake proposals inside a node, and a catch-up that spares the node for which a bare quorum waits.
