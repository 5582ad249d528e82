# LIB-206: the older process of a named ID fenced the newer one

**Found by** a model that tested the library on real processes and had not written it.

**How it showed.** The older process published to a partition for the first time, was logged there, and the newer one stopped with `FENCED`.

**Cause.** A session was a start by the app's own clock. So a process overtook any session in a partition where it had logged nothing, because it might be a restart whose clock is behind.

**Fix.** Before its first slice, a publisher dates its start by a quorum's clocks (`Seniority`, `QuorumTime`). It yields to a session that began, and was logged, after the latest date that any quorum can have given that start.
It also yields to one that came after its own first acknowledgement, which holds while a member's clock is ahead, [unless that member led the partition](bug-core-1401.md). A register's writers take turns whenever they started, so they keep only the second rule.

**What failed.** The first fix had only the second rule, which says nothing of a process that has yet to publish, or of [a successor whose clock is behind](bug-lib-506.md).
Before that rule asked for clocks that agree, a simulated storm fenced a lone process: its dead predecessor's clock had been ahead, and that one's last slice was logged late.

**Tests.** In `RestartTest`: `anEarlierProcessThatHasYetToPublishDoesNotFenceItsSuccessor` and `theEarlierProcessIsFencedInAPartitionThatItHasNeverUsed`.
`membersWhoseClocksAreAheadMakeNoDeadProcessASuccessor` and `theLateSliceOfADeadProcessWhoseClockWasAheadFencesNobody` guard the other side.
`aProcessWhoseClockIsBehindStillTakesOver` had an older process stand in for a slow clock, which is this very bug. It now sets the clock back.

**Cost.** The first message of a named publisher waits for a quorum's dates, which is one round trip through its home. A standby that made its publisher before the active process started must make a new one to take over.

**What no rule can tell.** Two starts that are closer than the members' clocks differ have no order that anyone could observe. Nor has the start of a process whose machine was suspended before it first spoke to a member:
its clocks read just as those of a new process whose date was then corrected. In both cases the later to publish counts as the newer, and exactly one goes on.
