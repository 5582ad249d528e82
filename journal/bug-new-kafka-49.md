# NEW-KAFKA-49: the doubt after a recovery also fails producers that began later

This bug is open. A tester of the gateway found it on real processes, in the fix of [NEW-KAFKA-24](bug-new-kafka-24.md). That stays, because it replaced a double.

**How it shows.** A gateway takes over across a recovery, and is restarted. A producer begins, and the gateway is restarted again. Until 15 minutes after the takeover, all that producer's sends fail with `UNKNOWN_SERVER_ERROR`,
unless it is restarted. Nothing is lost or doubled.

**Cause.** `ServingClaim.isInDoubt` spares the producer IDs of the present process and of the one that took over across the recovery, but not of those between them.

**What was weighed.** Nothing was built. Successors could give out IDs under the first one's tag, but two producers might then get one ID, as in [NEW-KAFKA-41](bug-new-kafka-41.md). The claim could list the holders since the recovery, which is left to try.

**Test.** `LostRunsTest#aProducerThatBeganAfterARecoveryGoesOnThroughARestartOfItsGateway`, which is marked as expected to fail.
