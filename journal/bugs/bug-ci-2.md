# CI-2: killing several nodes at once deadlocked the benchmark, and keepers then killed strangers

**How it showed.** On four slow cores the workloads `pile-up` and `lies-and-expiry` hung for good at their first power cut. When the hung runs
were ended, a node of an unrelated exchange died of SIGKILL.

**Cause.** `LocalNode.kill` holds its monitor while `ChildProcess.kill` waited for `Process.onExit()`, which completes on the common pool.
`NodeCounters.read` had filled that pool with tasks that waited for those monitors. A child's keeper was ended on the same pool. So it outlived its child,
and sent SIGKILL to the old process ID, by then another's, when its pipe closed.

**Fix.** `ChildProcess` does not use the common pool. A thread of its own waits for the child and ends the keeper, and `kill` and `awaitExit` return when both are gone.

**Siblings.** No signal is sent once the child has ended. `NodeCounters` waits on virtual threads.

**Test.** `ChildProcessTest` blocks every thread of the common pool. Its three tests fail without the fix.

**Cost.** One idle thread for each child.

**Second reading.** The first case was rerun: `pile-up` at a scale of 0.4, on four cores that were shared with other work. It did not hang. The nodes came back from the
first power cut, publishing went on, and the later kills followed, until the run was stopped 100 s into its load. No process was left. Few messages were acknowledged after
that cut, about 2,000 in 80 s of further faults, and the run's final checks were not reached.
