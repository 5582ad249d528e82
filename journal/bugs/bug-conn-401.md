# CONN-401: a cluster of gateways refused plain batches with no fault

**Found.** A model that tested the fix of [GW-206](bug-gw-206.md) and had not written it found it. About 2% of records with `acks=0` were dropped.

**Cause.** A standby's question can overtake a write of the holder. The look for which plain batches waited then failed, and they were refused. Full registers would have stopped them too.

**Fix.** If that look fails or takes over a second, `ClaimCheck` reads the register, which waits for no write. The batch is sent if that still names this gateway.

**Cost.** One read, which batches share.

**Test.** `ManyProducersTest.noPlainBatchIsRefusedWhenAStandbysQuestionOvertakesAWriteOfTheirs`.
