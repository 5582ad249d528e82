# NEW-CLIENT-81: the wait before `DIVERGED` hid the error from `subscribe --idle`, and from a reader that pauses

**How it showed.** A tester of the fix of [NEW-CORE-61](bug-new-core-61.md) found it on real processes, at a lost position and with no quorum in reach. `tally subscribe --group G --idle 4` exited 0. A reader that paused and resumed the partition every second got no error for as long as the outage lasted. Nothing wrong was delivered.

**Cause.** That fix keeps a partition silent for up to 5 s while it asks for a quorum. The command took the silence for idleness. And `resume` opened the partition afresh, with a new wait.

**Fix.** The wait stands still in a pause, and then goes on. If the pause has dropped verified messages, the partition is still opened afresh, since those must be delivered first.
`Subscriber.isHeldUp` tells the silence from idleness, and the command goes on polling while it is true.

**Cost.** The command can run for up to 5 s longer than `--idle` says, or for one more such period.

**Tests.** `UndoneRecoveryTest#pausesDoNotBeginTheWaitAgain` fails without the fix. `#theSilenceOfTheWaitIsToldFromIdleness` tests what the command asks. The command itself was checked on real processes, and has no test of this.
