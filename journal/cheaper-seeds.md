# Cheaper seeds

**The problem.** A mixed seed seemed to cost 10 to 20 core-seconds and 2 GiB, which would put 20,000 of them out of reach.

**That figure was mostly wrong.** It came from short sweeps. A fresh JVM spends about 80 core-seconds on compiling, and its first seeds run in slow code. The compilers also took 45% of the CPU of two stories.
In a sweep of 755 seeds on busy cores, after the first changes below, a seed's thread took 3.0 s on average and 39 s at most, and the collector added a tenth. Sixteen seeds at a time had 1.9 GiB alive at the one full collection.

## What was measured

The same 24 seeds (20200000 to 20200023) ran once in each of five fresh JVMs, side by side, each on two cores of its own. Their fingerprints before and after the changes to the code were the same.

| | Core-seconds | Seconds |
|---|---|---|
| Before | 185 | 94 |
| With the changes to the code | 171 | 87 |
| And compact object headers and huge pages | 170 | 86 |
| And less inlining | 132 | 67 |
| Instead of less inlining, a young generation of 32 MiB, meant to stay in the processor's cache | 187 | 98 |

So less inlining is the one large gain. What it costs or gains in a sweep of hours was not measured. `simulator_options` in `tools/setup/toolchain.sh` has the options of the fourth row.

The shares below are from profiles of two long sweeps, with different seeds.

| Change to the code | Share of the CPU before | After |
|---|---|---|
| `HeapWalk` reads all of an object's fields through one method handle, and passes over empty slots quickly | 10.7% | 7.3% |
| `ExtremeValues` looks a record's components up once | 4.6% | 1.2% |
| The signatures of votes on motions and of approvals of recoveries are remembered | 3.0% | not measured |
| One object for each link, in place of five maps | 1.7% | under 1% |
| An object store keeps its size, and a file's unsynced sectors are sorted only at a power cut | 0.6%, and 1.4% of a story | not measured |

## What was left alone

The rest of the profile is flat. Ed25519 takes 14%, the collector 8%, and a replica's ticks, with their heartbeats, 16%. To skip the check of a signature that the same process has just made would save about 8%,
but the product would need a way to call a signature good without checking it. Fewer walks of the heap, or fewer heartbeats, would test less.
