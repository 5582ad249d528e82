# Steady under load: pacing, patience and compiling

**Problem.** The [baseline](baseline.md) used 19 broker cores for 10,000 messages a second. At 50,000 it changed leaders
54,823 times with no fault, and acknowledged 27% of what was offered. The fault workloads needed some room before they
could show anything about faults.

All figures are single runs on an otherwise idle 32-core virtual machine, with `--share-verification`. Several changes
landed between runs, those in [surviving-overload.md](surviving-overload.md) among them, so read them as a diary and not
as a comparison.

**Patience was measuring the wrong thing.** It followed a mean of the time from a slice's turn to its certificate. But
every slice after the first in a batch contributes a zero, and so does a late copy that reaches a replica just before its
certificate. The mean stayed small exactly when queues were long. It now follows each leader's *worst* recent delay, takes
the median over leaders, and also grows while most leaders or the node's own disk stand still. On `peak.yaml` cut to 50 s,
at scale 0.2 and client scale 0.02, there were then no leader changes, although the run was still overloaded (85%
acknowledged).

**Followers dropped what leaders were allowed to send.** Seven leaders could each have 24 MiB under way, and a follower
dropped proposals beyond 48 MiB unsynced. On one shared disk all followers stall together, so a quorum would lack the same
batches. This was found by reading, after `firehose.yaml` showed 258 leader changes with half the cores idle. Leaders now
stop at 16 MiB and followers take 144.

**Pacing.** A node sent an envelope after every sync, and each costs six peers a check and a wake-up. Envelopes, proposals
and relays are now held to one per 3 ms, with a burst so that a lone message does not wait. *Wrong guess:* that this fixed
cost was most of the 19 cores. With pacing, and with checkpoints and the second write now on, the same load takes 18.

**Compiling.** Ten JVMs start cold and are at full load within 15 s. The optimizing compiler was still using 2.5 to 3.4
cores 20 to 40 s after the start, and the run that was overloaded at 50,000 a second cleared its backlog at 83,000 once it
was warm. `peak.yaml` cut to 45 s, scale 0.08, all clients, the last 15 s measured:

| Options | p50 | p99 | Broker CPU | Largest node |
|---|---|---|---|---|
| G1 | 3.05 s | 10.4 s | 390 s | 4.9 GB |
| G1, less inlining (shipped) | 465 ms | 4.7 s | 341 s | 3.7 GB |
| ParallelGC with 700 MB young, less inlining | 451 ms | 5.9 s | 299 s | 2.5 GB |
| The same with six compiler threads | 803 ms | 4.1 s | 302 s | 1.9 GB |

ParallelGC looks cheaper and smaller, but its fixed heap is at odds with the idle node's 1 GiB, and its full collections
were not looked at. It deserves a proper comparison.

**Where the CPU is now.** `tools/profile`, `peak.yaml` at scale 0.04 with all clients, warm, seven nodes together. The load
generator took 7 more cores, and delivery had a p50 of 26 ms and a p99 of 161 ms.

| Threads | Cores | Mostly |
|---|---|---|
| Client loops | 3.4 | Socket writes 1.4, publishers' signatures 0.6 |
| Replica | 3.1 | Spread thin. About 38 µs a batch on each node, which suggests cache misses. Checking checkpoints 0.4. |
| Votes, in and out | 2.0 | Signature checks and system calls |
| Store | 1.9 | Sorting into history 1.0, applying the journal 0.7 |
| Proposals in, data out | 2.1 | |
| Garbage collection | 1.7 | |
| Relays in | 1.1 | Publishers' signatures again |
| Disk | 1.0 | |

No one place dominates. The next things to try: check tags and not signatures at the home and the leader; a pace that
lengthens when the node is short of CPU; fewer wake-ups for each bundle; and fewer objects for each batch.
