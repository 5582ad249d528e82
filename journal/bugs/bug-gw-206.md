# GW-206: a replaced gateway woke and logged stale records

**Found.** A model that tested the gateway and had not written it found it. A frozen holder woke long after its producers had moved on, and a key of a compacted topic went back from 252 to 53.

**Cause.** Batches without idempotence never asked the claim, and their timeout counted from when they were read.

**Fix.** `ClaimCheck` holds such a batch until the claim is confirmed. In a cluster that takes a look which began after the batch came, because a standby takes over before the holder's four seconds have run out. A batch whose connection has closed is dropped too, unless it wants no answer.

If another group of nodes holds the claim, an outage there must not stop the batch. It then waits for a second, and is sent unless the claim is lost, its connection has closed, or the claim has lapsed while a peer serves.

**Cost.** In a cluster such a batch takes one more round trip, which batches share. A batch that had been handed to the library before the fault cannot be withdrawn, and can still be logged late.

**Test.** `RetriesAndTakeoversTest.aReplacedGatewayDoesNotLogWhatLayInItsSockets`.
