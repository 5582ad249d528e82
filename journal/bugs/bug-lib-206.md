# LIB-206: the older process of a named ID fenced the newer one

**Found by** a model that tested the library on real processes and had not written it.

**How it showed.** The older process published to a partition for the first time, was logged there, and the newer one stopped with `FENCED`.

**Cause.** A process overtook any session in a partition where it had logged nothing, because it may be a restart whose clock is behind.

**Fix.** It yields to a session that both began and was logged after its own first acknowledgement anywhere. That is compared in certified time, so its own clock plays no part. A session that is dated well after its own slice shows a wrong clock, and is overtaken.

**Tests.** `RestartTest#theEarlierProcessIsFencedInAPartitionThatItHasNeverUsed` and `#aProcessWhoseClockWasAheadFencesNoSuccessor`.

**Cost.** A process that has never had an acknowledgement still counts as the newer one, since nothing tells it from a restart with a slow clock.
