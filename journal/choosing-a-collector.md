# Choosing a collector, and its sizes

**Problem.** A pause at a message's home, its leader or its subscriber's node goes straight into its delay, so pauses that take
3% of each node's time reach about a tenth of all messages. With G1 left to size itself, collection was 2.3 of 14 broker cores
at 25,000 messages a second, and a node held 3.5 GB. A fresh page is dear in this virtual machine: touching 1 GiB took 0.7 s of
CPU in small pages, and 3 s in huge ones.

## Collectors

`peak.yaml` cut to 42 s, `--scale 0.14`, all clients, `--share-verification`, on a quiet 32-core machine, in this order, at
2521dec. The clients always ran G1. To repeat one, put its options in `TALLY_NODE_JAVA_OPTS`.

| Nodes | p50 | p99 | A typical second's p99 | Broker CPU | Largest node | Late pauses |
|---|---|---|---|---|---|---|
| G1, 768 MB young | 39 ms | 659 ms | 80 ms | 360 s | 1.76 GB | 28 to 101 ms |
| Generational Shenandoah, soft limit 1,200 MB | 45 ms | 93 ms | 70 ms | 416 s | 2.05 GB | under 4 ms |
| ZGC, soft limit 1,400 MB | 37 ms | 90 ms | 50 ms | 400 s | 1.97 GB | under 1 ms |
| Parallel, 900 MB young | 32 ms | 109 ms | 55 ms | 364 s | 1.54 GB | 18 to 29 ms |
| G1, 768 MB young (shipped then) | 34 ms | 59 ms | 55 ms | 366 s | 1.66 GB | 14 to 29 ms |

In the first, third and fourth runs delay climbed in the last seconds, which sets their p99. The disk is the likely cause, so the
typical second is the fairer figure. The first run was also the first on a fresh machine.

At `--scale 0.2`, 15 to 22 s after the start, p50 was about 50 ms with G1, 80 ms with ZGC and 400 ms with Shenandoah: the machine
has no CPU to spare for their barriers. All three runs broke down at about 30 s. Under that backlog G1 paused for 200 to 560 ms,
as what waits is copied into fresh pages, and nodes grew to 3 GB. See [below](#a-young-space-that-yields).

**G1 stays.** ZGC's shorter tail is paid for with 10% more CPU, which near the limit costs more delay than the pauses do. It is the
better choice for a node with cores to spare. Parallel is no cheaper, and must sooner or later stop for a full collection.

## Sizes and compiling

These come from runs on a busy machine in which each of the seven nodes had other options, so that all saw the same traffic.

| Against G1 with a fixed 480 MB young space | Result |
|---|---|
| Young space sized by a 10 ms goal | 211 pauses for 31, 4.6 s paused for 1.3 s |
| 800 MB young | Pauses as long (36 ms for 33), but 14 for 24. **Kept,** at 768 MB. |
| Promoting at once | Pauses as long in one run and a quarter shorter in the next. The old space fills much sooner. |
| 16 collector threads for 8 | Pauses as long in one run and a quarter shorter in the next |
| The JVM's usual inlining | Twice the compiling (27 to 30 s for 15); 5% less CPU in one run and none in the next |

With 768 MB young, a node without huge pages used 1.98 cores, and those with them 1.72 to 1.88. Touching the heap at the start
took the collector's CPU from about 3 s to 2, but would put an idle node above 1 GiB.

With the shipped options, `tools/idle` shows 382 to 441 MiB and 2.1 to 2.4% of a core after two minutes. A node that has been busy
keeps its memory.

*Wrong guess:* that a smaller young space gives short pauses. Some 30 MB survive each collection whatever its size. A live node's
2.2 million objects suggest why: most are the heads, hashes, marks and proofs that each of 6,000 partitions and each publisher
keeps, and that each new batch replaces. Keeping those in arrays that are written over would shorten the pauses; no option does.

An ahead-of-time cache was not built. It needs a training run for each class path, and delay was no worse in the first seconds
at full load than later.

## Fewer survivors, and a heap that is touched in time

A heap dump of a node at 35,000 messages a second, laid over G1's log of its regions, showed what the young objects hang from. The log also
showed that **the kernel took over a third of a pause's CPU**, for fresh pages to promote into.

| What survived | Now |
|---|---|
| Each partition's marks, twice: 76,000 objects | One array for each summary, written over (`TrimPoints`) |
| Locks and certificates, each with its quorum's list of signed votes | They share the bundle and one array of votes |
| A block's start, the last votes' leaves, the trim point | Bytes or plain fields |
| A copy of every partition, for as long as a checkpoint took | Encoded into one buffer that is reused |

A class of our own, `HeapWarmer`, had the kernel back the whole heap once the node was busy. It has since been [removed](#the-heap-is-no-longer-warmed).

Medians of all seven nodes' pauses, `--scale 0.14`, all clients. Builds ran beside both runs, so threads waited for cores, and CPU time is the better guide.

| | Young objects held by old ones | Copied | User CPU | Kernel CPU | Pause |
|---|---|---|---|---|---|
| Before | 360,000 | 55 MB | 100 ms | 60 ms | 39 ms |
| After | 203,000 (in a third run) | 49 MB | 70 ms | 0 | 26 ms |

**A few milliseconds were not reached.** Eight threads with cores of their own would need about 10 ms for that work. What is left is bundles that locks hold on to,
arrays that grow during the first retention, and some 60,000 pointers from partitions to their newest head, lock and block. Copying those into place
would cost every batch what it saves once in two seconds; that was not tried.

Options were judged again, with other ones on each node of a run. None of these helped: promoting at once (32 ms against 23), 4 or 14 collector
threads (32 and 27), Parallel (54, on a heap that was not warmed), and in another run cards of 128 bytes, or no refinement threads. ZGC took 12% more CPU over the run and 20% more at full load. **G1 stays.**

## A young space that yields

With a fixed young space, a backlog grew the heap, onto fresh pages, in the middle of pauses. Each marking then grew it further, to keep 40% free.
Now the young space takes what the old leaves of the 1,344 MB, from 256 to 1,024 MB. One run, 90,000 messages a second offered, all clients, more than the machine could take:

| Young space | Nodes | Largest resident size | Pauses | Longest | Paused in all |
|---|---|---|---|---|---|
| 768 MB | 3 | 2,605 to 2,946 MB | 31 to 35 | 550 to 680 ms | 3.9 to 4.8 s |
| Yielding (shipped) | 4 | 1,867 to 2,171 MB | 65 to 89 | 227 to 302 ms | 4.1 to 4.8 s |

So a node that is this far behind can still pass 2 GiB. Only a limit on the heap would prevent that, by stopping the node.
At 50,000 a second the two did not differ beyond the noise (mean pauses of 32 ms against 34 to 37), and nodes took 1,652 to 1,814 MB. The peaks there are a checkpoint's map of the journal,
which is now limited to 200 MiB.

## The heap is no longer warmed

`HeapWarmer` guessed from the heap's growth that the node was busy, guessed the heap's address from `/proc/self/maps`, and called `madvise` through the
foreign function interface. That is a lot for an auditor to accept, and it helped only until the collector had touched each page once, as the heap never shrinks.

`-XX:+AlwaysPreTouch` does the same job in the JVM, but at the start. It is not among the shipped options, because the heap starts at 1,344 MB and an idle node
is promised to stay under 1 GiB. So the pauses of a node's first busy minutes again include the kernel's time, which was 60 ms of CPU a pause in the table above.
An operator who would rather spend the memory adds the flag to `TALLY_JAVA_OPTS`.

## Again, with flat state and waves

These are `peak.yaml` at 50,000 messages a second in memory, at 9072b17a6, with a tenth of the clients and shared checks. They ran in this order on an idle machine of 32 cores, and each measured 17 s.

| Nodes | A typical second's p50 and p99 in ms | A node's cores, without its compilers | Pauses: number, median and longest in ms | Largest node |
|---|---|---|---|---|
| G1 as shipped, while the host was busy | 31.9, 71.2 | 2.28 | 33, 38, 51 | 1.6 GB |
| ZGC, soft limit 1,400 MB | 24.6, 43.3 | 2.33 | Not logged | 1.8 GB |
| G1 with the JVM's usual inlining | 18.8, 34.0 | 1.87 | 22, 14, 17 | 1.6 GB |
| G1 with a goal of 8 ms | 21.8, 41.7 | 2.15 | 173, 10, 24 | 1.3 GB |
| ZGC again | 26.0, 42.5 | 2.33 | Not logged | 1.8 GB |
| G1 as shipped | 21.5, 39.4 | 2.09 | 24, 15, 20 | 1.6 GB |

**G1 stays.** ZGC takes 11% more CPU than the calm run of G1, and is no better in the p99. A node now pauses about every 6 s for 15 ms, which is a quarter of a percent of its time. The longest pause is at the aim of 20 ms and not under it. A lower goal gives seven times as many pauses, and they are no shorter at worst.

**Less inlining stays too.** The JVM's usual limits saved 11% of the CPU in that one run, and doubled the compiling. But they were the worst in both rounds of the [cold starts that were short of CPU](waves.md#the-second-try): one never recovered, and failed 143,793 publishes, and the other
reached a p99 of 29 s against 16. A node that restarts under load is in just that position.
