# A check for eight cores

**The problem.** CI has 8 cores and 90 minutes. On 32 cores the whole check took 23 minutes, and 27,800 s of CPU in 408 jobs. Each figure here is from one run on commit 0f2f60535, unless it says otherwise.

| Option | Result |
|---|---|
| Keep `.ci/run`, which ran 4 + 1 jobs there. | It was stopped after 14 minutes, with 31 jobs done. By estimate it needs two hours. |
| Run everything with all cores full. | By estimate 86 minutes, which leaves no margin. |
| Ease the tests' sizes or seeds. | It was ruled out. |
| **Leave out the jobs that took over 100 s of CPU,** less those that guard the core promises or the newest features. | 47 min 41 s at 5 + 2 jobs, with the cores 97% busy. The 55 jobs have half of the CPU, and 5% of the tests. |

`MirrorTest` is back in the small part, because it had failed once (CI-301), so 54 jobs are large. They run on a machine of 32 cores for each change.

In the trial the simulated queue ended last, while the other's places stood empty. Now the other queue goes on with the simulated jobs, and whichever queue makes a job's folder runs it.
`./check --full` picks these widths by itself, so `.ci/run` only names the part.

**Tests.** `TestSelectionTest` shows that the two parts are the whole, and that each line of `tools/large-tests.txt` names a job. `CheckScriptTest` shows that a large job fails only its own part.
