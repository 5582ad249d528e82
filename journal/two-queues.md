# Two queues

## The problem

`./check --full` had grown to between 18 and 21 minutes on 32 idle cores, and the aim is 13. It had 417 jobs in 21 lanes, of which 146 had no recorded time.
A failed job's output was gone after the next run, and its nodes' logs were gone at once.

Each figure here is from one run, on four to eight cores of a machine that other work kept busy. The same seven nodes took between 9 and 20 s of CPU to start,
so trust only large ratios. **The whole check was not timed for this page.**

## Where the time goes

We had taken the check to be bound by CPU. We sampled the processes and threads of about 45 jobs on real nodes, and on average they kept about one core busy
and held under 2 GiB. Many wait for a lease or a client's timeout: `FrozenHolderTest` takes 96 s and 23 s of CPU, and `WaitingConsumerTest` 138 s and 39 s.
So the lanes ran out before the cores did. The recorded times add up to about 21,000 s, which is 17 minutes of 21 lanes, and no lane began before the build and the start cache were done.

| Where a job's CPU goes | Seconds of CPU |
|---|---|
| A node's start, with the cache and only the quick compiler | 1.5. Over a quarter is the interpreter, a quarter that compiler, and no method has over 5%. |
| The same with both compilers, as in `tally dev` | 2.8 |
| A gateway's start | 2 to 2.5 |
| A JVM for warm commands, which did not use the cache | 2.5 |
| Seven idle nodes, each second | 0.45 |
| The collectors' threads | Under 1% |

## What each change gains

| Change | Measured on | Before | After |
|---|---|---|---|
| The model is searched only if its inputs have changed | `testing/model/check` | 1,108 s of CPU | About 1 s |
| Warm commands use the start cache | The command JVMs of one test each of `RecoveryFromARottenDiskTest` and `GatewayAfterALossTest` | 20 and 20 s of CPU | 10 and 11 s |
| The tests of `testing/faults` and `testing/bench` use it too | `LiesOnProcessesTest` | 350 s of CPU, in 123 s | 257 s, in 95 s |
| `KafkajsThroughFaultsTest` is `split` | Its longest job | 446 s, as recorded | 180 s |
| `RunsTest` is `split`, and its lies have a method of their own | Its longest job | 274 s | About 130 s |
| The benchmark's load processes do not touch their heaps at the start | Each of the two, by their options on 125 GiB | 4.5 GiB | What they use |
| `StorySeedsTest` takes the seeds from `StoriesTest` | The longest job | 644 s, as recorded | The seeds take 123 s. The rest were not timed. |
| All simulated work has a niceness of 10, where some had 5 and the stories and the store none | `GatewayTest`, on four cores beside six stories | 91 s | 70 and 75 s |
| Simulated work has a queue of its own | The seconds that the first queue holds, by the recorded times | 21,000 | 17,000 |
| The first queue is 24 wide | Those seconds for each lane | 810 | 710 |
| Only jobs with nodes wait for the start cache | The time in which no job runs after the build | 23 to 56 s | None |
| 100 more jobs have a recorded time | Their place in the queue, and the JVMs that they share | | Not measured |

By that arithmetic the check takes a little over 13 minutes with its build, less what the cache now saves. It then [took 14 min 15 s](closing-the-wrong-results.md#the-runs-on-the-merged-code). The two queues apply only to a whole full check
from 16 cores on, so a machine of two cores still runs one job at a time.

**The model's record** is a hash of its Promela files, its list of searches, its script and the versions of Spin and gcc. It is committed, since CI starts from a fresh clone.
A failed search deletes it. The check that the Java methods which the model names still exist runs every time.

**Logs.** Each job has a temporary folder of its own, in which JUnit leaves a failed test's files. The check copies the logs out of it, and prints the end of each node's,
because CI keeps only what is printed.

## Options that lost

| Option | Without | With |
|---|---|---|
| Nodes compile four or twelve times later | 10.4 and 10.9 s of CPU to start seven | 11.5 and 11.7 s |
| The serial collector | The same | 10.0 s |
| No huge pages | The same | 8.9 s, which is within the noise |
| The quick compiler inlines less | The same | 13.3 s |
| The nodes of `RunsTest` have only the quick compiler | About 95 s of CPU a run, over five workloads | 87 s, over three. Not worth testing other options than those that ship. |
| A small heap for the load processes | | It broke the backlog's reader, whose own limit was smaller. |
| `-XX:GCTimeRatio=4`, to keep the stories' heap small | 9.7 GiB after four minutes | It grew as fast. Only a limit helps. Five seeds at a time kept up to 3.5 GiB alive, so `StorySeedsTest` has 8. |
| That class plays three seeds at a time, and not five | 123 s on eight cores | 365 s on four, of which it used only one and a half |

We did not run each of the five workloads of `RunsTest` as its own job. They would start together, and each keeps three cores busy.

## Tests that fail by chance

We changed no test for this, since none of our suspicions held up. The lower priority above is the one remedy, and it was not shown to prevent a failure:
no node of `GatewayTest` stepped down at either priority.

| Suspect | What we did | What we saw |
|---|---|---|
| The store's properties draw new seeds | Ran the six whose own preconditions could depend on a seed, with 291 to 10,496 seeds each | No failure in 20,270. They keep drawing, since a fixed seed would test less. |
| The marked test of KC-18 could pass | Its `retry.backoff.ms=5000` is cut to 1 s by `retry.backoff.max.ms`, so its second send seemed to have a margin of milliseconds. We ran 70 producers, with both pauses, and with that send up to 3 s late. | All 70 showed the bug. The guess was wrong, as the batch's own retry connects first too. |
| `LiesOnProcessesTest` wants no signature checked in one round | Ran 160 rounds on four crowded cores, and eight in which one node stood still for 150 ms | None of the 160 checked one, and two of the eight did. So it can fail, if a stall falls into that fifth of a second. To allow two rounds in twenty would hide a check that is made only once, so it stays. |
| [CI-204](bugs/bug-ci-204.md): another test took a port | A full check draws about eight ports a second from 22,768, and that node's three lay free for about 12 s | That is one run in a hundred, by calculation. The test has claimed its ports since. |
| `KafkajsThroughFaultsTest`, `GovernanceTest` and the marked test of GW-402 | Read them, and ran each once on crowded cores | No failure. Two of kafkajs's stories allow a request 2.5 s, so a longer stall of the nodes could change their outcome. |

[CI-1603](bugs/bug-ci-1603.md) can still happen if most nodes are starved for seconds. The next failure of any of these will leave its logs.

## Fewer jobs in CI

The widths above were chosen on an AMD EPYC. On 32 cores of an older Xeon, jobs took 1.6 times as long, the load rose to between 220 and 310, and [tests on real nodes failed by chance](checks/tests-that-fail-by-chance.md#a-freeze-that-came-too-late).
More jobs than that gain nothing once the cores are full. So `.ci/run` runs 18 and 7 at once in place of 24 and 8. No test's limit changed. A developer's `./check --full` keeps the wider queues, whose crowding has found real bugs.
