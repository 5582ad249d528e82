# Warm JVMs and one queue

## The problem

`./check --full` had grown to 36 minutes on 32 idle cores. Its first stage started 406 JVMs, eight at a time. The second began only
afterwards, and ran 123 jobs, at most six at a time. In nine of those jobs we counted about 250 JVMs and 1,165 s of processor time.
A node or a command costs 2.3 to 2.6 s before it has done anything, and about 4 s when the machine is busy.

Unless a figure says otherwise, it is processor time from one run on four cores of a machine that other work kept busy. Trust the ratios.

## What each change gained

| Change | Measured on | Before | After |
|---|---|---|---|
| Quick classes of a module share JVMs | The 20 classes of `core/ledger` | 88 s | 17 s |
| Commands reuse a warm JVM | `GovernanceCommandsTest` | 194 s | about 85 s |
| | One test of `RecoverCommandTest` | 199 s | about 115 s |
| | One test of `GatewayAfterALossTest` | 183 s | about 140 s |
| Nodes run in the test's JVM | `ResetByCommitTest` | 50 s | 20 s |
| | Four classes of the client library | 117 s | about 35 s |
| Both of those | One test of `LostRunsTest` | 149 s | about 53 s |
| An acceptance test's JVM has no optimizing compiler | That JVM alone, in the tests of `RecoverCommandTest` and `GatewayAfterALossTest`. The rows above include it. | 19 s | 11 s |
| A large relayed slice is decoded once in the replica's tests | `ProgressTest` | about 300 s, estimated from a shared JVM | 70 s |
| One compiler for all planted bugs | `tools/planted-bugs --plant-only` | 186 starts of `javac`, not timed | 40 s |
| Three more classes are `split` | The longest job of `HaltedGroupTest` | 537 s | about 100 s |
| The rig's gateways and the nodes of `ManyGroupsTest` have no optimizing compiler | `ManyGroupsTest`, on a busier machine before than after | 485 s | 218 s |
| The formatting and the static analysis run beside the tests | The build that the tests wait for | at least 260 s | 80 s |
| One queue, longest first | Jobs at a time on 32 cores | 8, then 6 | 21 |

`ProgressTest` was a surprise: 95% of its samples were the test's own network, copying and hashing the same late relays. It runs on one
thread, so no number of cores would have brought `./check` under three minutes.

## Options that we did not take

**Commands inside the test's own JVM.** A command uses its working folder, its environment and its standard descriptors, and a JVM has
only one of each. Passing them through every command would have changed the product for the tests' sake. `WarmCommand` keeps a real
process for each folder instead. It ends after any command that leaves a thread running or a file open, as a failed `publish` can.

**Gateways inside the test's JVM.** Their tests kill them, freeze them, read their exit codes and limit their heap.

**Faults on nodes inside the test's JVM.** Threads cannot be frozen or killed, and a store that is closed is not one that lost power.
`LostRunsTest` is the one class that stops such nodes and goes on. It does so to copy their folders, and its subject is the gateway.

**Cheaper starts for the remaining processes.** Of these, only the cache is in use: see [a-fast-start](a-fast-start.md).

| A node's start, until it is ready | Quiet machine | Busy machine |
|---|---|---|
| As it is | 2.6 s | 4.3 s |
| No verification of bytecode | | 4.0 s |
| That, and compiling five times later | | 4.0 s |
| JDK 25's ahead-of-time cache | 1.9 s | |
| The cache, no verification, unsigned copies of four jars, and native libraries unpacked beforehand | 1.6 s | 2.4 s |

We had expected more of the cache. It cannot hold classes from signed jars, which the two cryptography libraries are, and 37% of a
cached command is the JIT.

## The full check

Before the start cache, and on a machine that other work shared, its jobs took about 290 minutes of processor time. That is 9 minutes of 32 cores.
Its time on idle cores has not been measured. The longest jobs were `StoriesTest` with 837 s, the model with 505 s and `KafkajsThroughFaultsTest` with
472 s. One test of `StoriesTest` played up to twelve seeds in turn, for 600 s. They now play side by side, and a large machine plays five stories
at a time. That gain has not been measured.

## On two cores

`./check` took 20 min 52 s and 31 minutes of processor time, and its processes held at most 10.1 GiB together. Of 2,459 tests, two failed for
reasons apart from the machine: an outdated hash of a format, and a renamed test. `RosterChangesTest`, `HaltedGroupTest`, `ManyGroupsTest`,
`KafkajsRetryTest` and `DurabilityTest` then passed in 13 min 44 s and 4.9 GiB. They were the heaviest that we had timed, which was not all.
The memory was sampled every 4 s, and not limited. Neither run had the start cache.

## Reaching the aims

New features then took the full check to between 15 and 17 minutes, and 367 minutes of processor time. `StoriesTest` ended three minutes after all else, because at a lower priority it got only two cores.

| Change | Gain by itself |
|---|---|
| The model's 15 long searches are compiled with `-O2`, and its 40 short ones with `-O0`. Most had `-O1`, which costs 8 s and runs 2.5 times slower than `-O2`. | 1,361 to about 1,000 s of processor time |
| [Cheaper simulations](cheaper-seeds.md), whose options the simulated tests now use too | 1,865 to about 1,000 s for the stories. A marked story that now stops at its first miss shares in that. |
| The stories and the model keep the usual priority | They end in 8 and 7 minutes, where they took 16 and 12. This was not measured apart from the two above. |
| The static analysis and the check of formatting start beside the build | `./check` went from 3 min 50 s to 2 min 43 s |

*Wrong guess:* that the tests on real processes had one large cost left. In six of them, compiling took a tenth of the time and the kernel a fifth, and the rest was spread out.

| Run, once each | Cores | Commit | Time | Most memory |
|---|---|---|---|---|
| `./check --full` | 32 | cc8d2345f | 11 min 36 s | |
| `./check --full`, with other work on eight cores for five minutes | 32 | 96ce9c558 | 13 min 38 s. One file's formatting failed. | |
| `./check` | 32 | c500ab5a9 | 2 min 43 s | |
| `./check`, beside two sweeps | 32 | cc8d2345f | 3 min 27 s | |
| `./check` | 2 | The code of ba544d2fa | 23 min 8 s | 10.2 GiB |
| `RunsTest`, `RebuildTest`, `KafkajsThroughFaultsTest`, `RollingUpgradeTest` and `LiesOnProcessesTest` | 2 | The same | 27 min 43 s | 13.6 GiB |

No test failed in them. Those five are the heaviest on real processes. The stories and the model are heavier, have no time limits, and were not run on two cores. The memory was sampled, and not limited.

## Sweeps and traces

A sweep on 32 cores ran 32 seeds in one heap, and a seed whose liars flood can hold gigabytes. So `tools/sweep` takes the memory as its
argument, and allows 2 GiB for each seed at a time. That figure is an estimate, and a sweep that runs out ends and says so. With `--mixed`
a seed draws its options from its own number, so a new option is swept with no change to a script, and one number replays a failure.

`tools/same-traces` hashes what `--trace` and `--fingerprints` print, so it works on commits that are older than itself. That costs a JVM
for each seed, which is why it runs 20 by default.
