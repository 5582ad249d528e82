# Every run on separate machines

This page keeps the runs from before waves in which each node had a machine of its own, and [another](waves-on-separate-machines.md) the later ones. [performance.md](../docs/performance.md) has the current results in short.

**Seven members with 32 cores each carry the full peak: 250,000 messages a second, 6,000 partitions and all 17,200 clients, with a p99 of
54 to 69 ms.** The target of 50 ms is missed. The checker judged every run below, and found no broken promise.

| What | Target | Measured, every run | |
|---|---|---|---|
| `peak` | p99 at most 50 ms | 69, 54 and 68 ms at `701fceab`, and 61 at `51f5bbbc`. Earlier code and other layouts: [below](#the-peak-and-why-it-misses) | missed |
| The same without shared verification | | 91 ms, on 98 load machines. A load thread had no rest for 6 s. Clients use 726 µs a message, and 195 with sharing | missed |
| Fewest cores a member | | None holds 50 ms. 24 carry the rate at 126 ms, and 20 at 461 ms. Fewer were not tried | |
| `peak-wan` on seven sites | p99 at most 200 ms | 206 and 211 ms | missed |
| `pause` | Resumes in 2 s, or 4 s with two frozen | One frozen: 2.2 and 2.3 s, and 1.1 and 1.0 in [two shorter runs](#why-a-freeze-slows-the-others). Two: 3.6 and 1.0 s | one missed |
| | Others' p99, and memory, at most 1.5 times | p99 6 to 16 times at the freeze, and 1.6 to 5.4 at the return. Memory 1.9 and 1.6 times | missed |
| `blackout` with real power loss | Nothing acknowledged is lost | Nothing, at 37,500 and at 60,000 messages a second, of the workload's 150,000 | met |
| Packet loss and one-way cuts | Nothing acknowledged is lost | Nothing, twice, at 15,000 a second in one group | met |
| Four times the machines | 3.2 times the load | 5 times, at a p99 of 90 ms | met |
| Rolling restart | No failed publish, no message over 1 s | None failed. The slowest took 659 ms at the peak, and 291 ms at 20,000 a second in one group | met |
| Kafka, at a quarter of the peak | | p99 1,710 and 2,770 ms. Ours on the same machines: 179 and 272 | |

[performance/separate-machines.txt](../docs/performance/separate-machines.txt) has a line for each run, with its commit.
[benchmarks.md](../docs/guides/benchmarks.md#several-machines) says how to make one, and [another page](on-separate-machines.md) what was tried.

## The machines

Virtual machines on shared AMD EPYC hosts, with Debian 12, 4 GiB for each core, and one node each. Unless it says otherwise, a member has
eight of 4 cores, one for each group, and the clients run on 21 more of 8 cores with `--share-verification`.

- **The network is a tunnel that runs on each machine's own cores.** A round trip takes 1.2 ms when idle. Of the 2.4 cores that a node's machine uses at the peak, the node
  has about 1.1. It receives 55 MB/s, sends 90, and writes 90 to its disk.
- **Hosts take cores away.** The worst-off machine of a run lost from 0.3 to 2.5. Processors also differ, so the same run can take a third longer from one set of machines to the next.
- **The nodes did not have the Java options that ship,** except in the runs of power loss and packet loss. The benchmark starts each as if seven shared its machine. On 4 cores that means a heap of 256 to 764 MB,
  and a JVM that counts two processors. So the memory figures here, those beside Kafka's too, are low: with a lone node's options it takes 1.6 to 1.9 GB. [Two runs with those](#why-a-freeze-slows-the-others) showed no clear change in delay.
- The disks are fast: over 1.4 GB/s, and about 0.5 ms for a sync.
- After a run the clocks agreed within 2.4 ms, and most within 0.5. In the run with 98 load machines that check was swamped, and failed; its acknowledgements, which need only one clock, had a p99 of 80 ms.

## The peak, and why it misses

| Cores a member | Groups × cores | p50, ms | p99, ms |
|---|---|---|---|
| 32 | 8 × 4 | 30, 27, 28, 29. Earlier code: 34 | 69, 54, 68, 61. Earlier code: 80 |
| 32 | 4 × 8 | Earlier code, oldest first: 105, 83, 55, 64 | 17,400, 397, 169, 172 |
| 24 | 6 × 4 | 37 | 126, and 286 leader changes |
| 20 | 5 × 4 | 47 | 461, and 344 leader changes |

No processor or disk is full. The delay is a chain of waits: seven trips, five turns of the 3 ms pace, three syncs, and the gathering of deliveries.
[Timed stage by stage](on-separate-machines.md#where-the-time-goes), the trips are the largest part and have the longest tail. A bare datagram, sent beside the nodes to a machine
outside the exchange, took 1.2 to 6 ms for the round trip at the median, and 3 to 21 ms at p99, longest where the host took most. The tunnel slows with the packets that it carries, which is why eight small machines beat four
large ones. We expect a real network and unshared cores to meet the target, but **that has not been measured**.

The p99 follows the hosts. Where they took 0.14, 0.07, 0.05 and 0.04 cores from the average node, the middle second's p99 was about 75, 61, 52 and 54 ms. The last of those four runs
also had 7 s in which the busiest topics' deliveries were up to 1.9 s late. Such spells come in most runs, and their cause was not found. At 50,000 messages a second, four groups of 4 cores have a p99 of 40 ms.

**Seven sites.** The network itself delays each pair of sites as `rtt_ms` says, and every client runs at its home's site. The p50 is 142 and 139 ms. Distance alone gives a p99 of [about 115 ms](../docs/guides/benchmarks.md#the-floor). The peak's own
p99 on these machines, 80 ms with that code, comes on top, and the two all but make up the result.

## Scaling out

`peak.yaml` cut to 45 s, with all clients, on machines of 4 cores. Cells are p99 in ms.

| Messages a second for each group | 12,500 | 20,000 | 25,000 | 31,250 | 37,500 |
|---|---|---|---|---|---|
| 7 machines | 55 | 72 | 98, 87 | 195 | 1,450 |
| 28 machines | 40 | 54 | 66 | 90 | 791 |

At a p99 of 90 ms, four times the machines carry five times the load. It is more than four because each node also has a quarter of the partitions and clients. The 28 had six load machines, and the 7 had two.
With 20 groups as real processes and 142 in the simulator, [a node's costs hardly change](many-groups.md#spreading-the-log).

## Faults

No publish failed and no delivery was missing in any of these.

**`pause`, at the peak.** The p99 of the whole run was 369 ms, and 161 with later code. With one member frozen, the others' p99 is about 0.5 s in the first 5 s, and then little above the usual.
With two it stays at 170 to 580 ms in the first run and 70 to 320 in the second, until 16 s after their return. Every quorum then needs all five others, so the slowest host sets the pace.
No machine's cores were full in the first run. The first seconds are [explained below](#why-a-freeze-slows-the-others).

**Rolling restart.** The p99 of the whole run at the peak was 99 ms, and at most 160 for the others in the worst 5 s of a restart.

**`blackout`.** The network really split, and then all 28 machines lost power together, which dropped what they had not synced. Later one member's four lost power again, and their data folders were deleted.
Retention was lengthened, so that all 9,795,139 messages were read back from each of the seven. Acknowledgements resumed within 2 s of the split's end and within 6 s of the command to restart, and delay was
back to normal about 5 s later. The empty nodes voted again after 49 to 58 s, with a p99 of at most 250 ms in any second. [An earlier run](on-separate-machines.md#wrong-guesses) on 14 machines overloaded a load machine.

**Loss and cuts.** In the first run a machine was also destroyed, and a new one rebuilt 1.6 GB in 40 s.

| For 12 s, or 50 s of loss | p99 of single seconds |
|---|---|
| Every node loses 3% of the packets that it sends | 230 to 1,000 ms, as TCP waits to send again |
| And one member is heard by no other | Up to 3 s at first |
| One member hears nobody | About 250 ms at first, then as usual |
| Two members cannot be heard by two others | **2.4 to 4.6 s throughout, and 9.3 s at worst.** The others still count them as well, which is the likely cause |

## Why a freeze slows the others

**Most of the burst comes once in a process's life: its first failover throws away compiled code.** The JVM compiles the busy paths on the assumption that branches never yet taken stay so, and a failover takes them.
Five more runs at `b48ce670` froze one member after another for 5 s, about 30 s apart: three with one group at an eighth of the peak, and two at the whole peak. Costs are the middle node's, in the 2 s after the freeze.

| | The first freeze of each run (5) | Later freezes (12) |
|---|---|---|
| Deoptimizations | 110 to 154 | 0 to 12 |
| Compilers, CPU seconds | 0.80 to 0.95 | 0.02 to 0.16 |
| TLS handshakes, CPU seconds | 0.07 to 0.09 | 0.05 to 0.08 |
| Others' p99 in 5 s, one group | 157 to 242 ms | 40 to 109 ms |
| The same at the whole peak | 309 and 330 ms | 86 to 163 ms |
| Over the p99 before (target 1.5) | 2.8 to 5.1 times, in the four with a calm start | 0.9 to 2.1 times, and within the target in 9 |
| Resumed in, one group; whole peak | 0.5 to 0.7 s; 1.0 to 1.1 s | 0.3 to 0.5 s; 0.6 to 1.0 s |

The freeze is noticed after about 0.27 s either way, and half of its partitions have a working leader within about 0.1 s more. The first time, the compilers then take 0.7 to 0.9 of a core on every node at once, and the replica's thread waits for a core
longer than it runs. A first freeze after 130 s was no better than one after 40, so ordinary traffic does not warm this code. Collections are not the cause: in one such burst the six nodes had one pause between them, of 21 ms.

**Memory** grows in the member that returns, and hardly in the others. Its heap doubles as it catches up, from the 256 MB that [the benchmark gave it](#the-machines). With a lone node's options the largest node went from 1,792 to 1,913 MB,
which is 1.07 times. That was after freezes of 5 s, not the workload's 25.

**Not explained:** the 2.2 s and the 16 times of the two earlier runs did not recur. And in both runs at the whole peak, some of one returning member's traffic was up to 3.3 s late for about 7 s, from when its nodes were current again.

**What would close the gap** is to rehearse a failover inside each node as it starts, and in the client, before the busy paths are compiled. That is not built. Later freezes show the most that it could give,
and at the whole peak two of those four still missed. [Another page](the-first-failover.md) has every freeze.

## Kafka on the same machines

One Kafka cluster of seven cannot hold the peak's clients within 20,000 open files a process. So both sides got a quarter of the peak's topics, clients and rate, on seven machines of 8 cores with 14 of 4 cores for
the clients, and then swapped machines. Kafka has seven replicas, no TLS and no syncs, and [the settings tuned for one machine](running-kafka-beside-it.md), which may not be its best here.

| 62,500 messages a second | p50, ms | p99, ms | Brokers' CPU, s | Clients' CPU, s | Largest broker, MB |
|---|---|---|---|---|---|
| Tallystick | 51, 46 | 179, 272 | 1,120, 977 | 774, 800 | 863 |
| Kafka | 268, 418 | 1,710, 2,770 | 1,166, 1,158 | 1,044, 1,001 | 4,497 |

Kafka sent about half the bytes in nearly three times the packets, which this network punishes.

## Thirty days of the peak

For one member. **Only the first column's rates are measured; the rest is extrapolated** from runs of minutes. [sizing.md](../docs/guides/sizing.md) has the reasoning.

| | 8 groups | 16 groups | 32 groups |
|---|---|---|---|
| Messages a second for a node | 31,250 | 15,600 | 7,800 |
| Cores a node, tunnel included | 4, of which 2.4 used | 4 | 2 to 4 |
| Received; sent; written to disk, MB/s | 55; 90; 90 | 28; 45; 45 | 14; 23; 23 |
| History a node, at 1.35 bytes a byte | 109 TB | 55 TB | 27 TB |
| Disk a node, with a fifth spare | 137 TB | 68 TB | 34 TB |
| History a member | 875 TB | 875 TB | 875 TB |

So it is the disks, and not the processors, that set the number of machines.
