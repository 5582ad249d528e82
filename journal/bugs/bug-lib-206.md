# LIB-206: the older process of a named ID fenced the newer one

**Found by** a model that tested the library on real processes and had not written it.

**How it showed.** The older process published to a partition for the first time, was logged there, and the newer one stopped with `FENCED`.

**Cause.** A process overtook any session in a partition where it had logged nothing, because it may be a restart whose clock is behind.

**Fix.** It yields to a session that both began and was logged after its own first acknowledgement anywhere. Within two minutes, that counts only if both processes' clocks agree with the certified times.

**What failed.** The first fix lacked that condition. A simulated storm then fenced a lone process: its dead predecessor's clock had been ahead, and that one's last slice was logged late. `RestartTest#theLateSliceOfADeadProcessWhoseClockWasAheadFencesNobody` keeps the story.

**Tests.** `RestartTest#theEarlierProcessIsFencedInAPartitionThatItHasNeverUsed` and `#aProcessWhoseClockWasAheadFencesNoSuccessor`.

**Cost.** A process that has never had an acknowledgement still counts as the newer one, since nothing tells it from a restart with a slow clock. A predecessor still passes for a successor if its clock was ahead by more than its age, and its last slice was held up for longer still.
