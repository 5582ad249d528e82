# NEW-KAFKA-49: the doubt after a recovery also failed producers that began later

A tester of the gateway found it on real processes, in the fix of [NEW-KAFKA-24](bug-new-kafka-24.md).

**How it showed.** A gateway took over across a recovery, and was restarted. A producer began, and the gateway was restarted again. Until 15 minutes after the takeover, all that producer's sends failed with `UNKNOWN_SERVER_ERROR`.
Nothing was lost or doubled.

**Cause.** The claim spared the producer IDs of the present process and of the one that took over across the recovery, but not of those between them.

**Fix.** It lists each holder since the recovery, by the first producer ID that it gave out. A holder adds itself in the write with which it takes over.

**Test.** `LostRunsTest#aProducerThatBeganAfterARecoveryGoesOnThroughARestartOfItsGateway`, which fails without the fix.

**Cost.** For an hour after a recovery each takeover adds up to 24 bytes to the claim. The list keeps the last 256 holders.
