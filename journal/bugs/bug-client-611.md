# CLIENT-611: after the members' clocks stepped back, a dead predecessor fenced the only process

**Found by** a model that read the fix of [LIB-206](bug-lib-206.md) and had not written it. It was then shown with scripted members, and not on real processes. A part is open.

**How it showed.** A named publisher was restarted just after all clocks had stepped back by 20 s. It took over in one partition. Half a minute later its first message to another failed with `FENCED`.

**Cause.** The predecessor's start was dated after the new one's. `Seniority` disbelieved that date only while it lay in the future.

**Fix.** A start that was once seen before its own date stays disbelieved.

**What is left.** A process that meets its predecessor's session only after the clocks have caught up sees just what an older process sees of a true successor. Only a look at the log at its start would tell them apart, and it does not know its partitions then. It takes a step, on most members, that is longer than the time between the two starts. The publisher stops aloud, and nothing is lost or doubled.

Two of 3,200 mixed seeds on 60a959a25 showed such a stop, and both fail on 4b8dffdf1 too. In 58000379 the members' clocks had jumped, and a dead predecessor's start was dated 1.4 s after the live one's.
In 58000165 no clock stepped, but the clocks were apart. The predecessor's start was dated 1.4 s after the latest date that the live one's quorum allowed for its own.

**An attempt that failed.** A process that had never been acknowledged yielded to nobody. The marked test passed, and [LIB-206](bug-lib-206.md) and [CORE-1401](bug-core-1401.md) came back: a replaced process was logged after its successor, which is worse than a stop.

**A count of starts was weighed, and not built.** Each start of a named publisher could raise a number in a register, which would order the starts without clocks. But a register is itself written by a named publisher, whose restarts would need the same. It would also take a publisher ID for each name, and make publishing wait while the registers are full or their nodes are down.

**Tests.** `RestartTest#aPredecessorThatWasOvertakenAfterAllClocksSteppedBackNeverBecomesASuccessor` fails without the fix. The next test there is marked for what is left.
