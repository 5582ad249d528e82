# LIB-301: an honest mirror showed a subscriber a lost branch

**Found by** a model that had not written the code, on real processes.

**How it showed.** A subscriber paused a partition, the members recovered with a loss, and it resumed. It got all 20 lost messages from a mirror's copy with no mark, and then stopped with `DIVERGED`.

**Cause.** Mirrors were used while `KnownRecovery.isSure`, which stayed true from the subscriber's start. A member names a new recovery by itself, and a mirror never does.

**Fix.** Every stay with the mirrors begins with a new question to a quorum, which is repeated every ten seconds. [Mirrors as sources](../mirrors-as-sources.md) has the options and the cost.

**Tests.** `MirrorsAsSourcesTest#aReaderThatHadPausedDuringARecoveryIsNotShownTheLostBranch` and `#whatAMirrorSentBeforeALongPauseIsJudgedByTheRecoveriesSince`.
