# GW-206: a replaced gateway woke and logged stale records

**Found.** A model that tested the gateway and had not written it found it. A frozen holder woke long after its producers had moved on, and a key of a compacted topic went back from 252 to 53.

**Cause.** Batches without idempotence never asked the claim, and their timeout counted from when they were read.

**Fix.** `ClaimCheck` holds such a batch until the claim is confirmed. In a cluster that takes a look which began after the batch came, because a standby takes over before the holder's four seconds have run out. A batch whose connection has closed is dropped too, unless it wants no answer.

If another group of nodes holds the claim, an outage there must not stop the batch. It then waits for a second, and is sent unless the claim is lost, its connection has closed, or the claim has lapsed while a peer serves. Once the claim has lapsed, batches share one such wait.

No check in the gateway can stop a batch that its library already holds, or that lies in the network. So the members stop it. `PlainPublisher` sends under one named ID, in a session that follows from the certified time of the takeover. Once the successor has logged a batch in a partition, no slice of an earlier session can follow there.

An app-wide ID was tried, which would also fence a holder with other keys. `RegisterBudgetsTest` showed that it escapes the credential's budget. Expiring IDs were rejected too. A successor could not tell under which of two its predecessor had last sent to a partition, and a renewal would need the claim's group.

**Cost.** In a cluster such a batch takes one more round trip, which batches share. An app keeps one row in each partition, and a gateway's first batch there takes a further round trip. A batch that has timed out can still be logged where its successor has logged none, as any send with an unknown outcome can.

**What is left, and why no fix is possible.** Such a batch overtakes nothing of its own producer, unless the successor has other keys, or one of the two was sending without the claim. But it can follow other producers' newer records. The slice was signed while its gateway held the claim, and has left that gateway, so only the partition's members can stop it. They must all judge it alike, and so by their own partition's log, which knows nothing of a takeover in another. To log a fence in each of thousands of partitions would make a takeover wait for every group of nodes. A deadline in the slice would have to allow for clocks that are 30 s apart, while a takeover takes 2.5 s. And neither would end the harm, which needs no takeover: any send that has timed out, a native one too, can be logged after another publisher's later one.

**Test.** `RetriesAndTakeoversTest.aReplacedGatewayDoesNotLogWhatLayInItsSockets` and `norWhatWasOnItsWayWhenItWasCutOff`. What is left has a marked test in `OpenBugsTest`.

**How it left the list.** [A second check](../outside-the-promises.md) found that the client brings it about, and that Kafka's own broker does the same. It is now in [the gateway's guide](../../docs/reference/gateway.md#what-kafkas-clients-bring-about-themselves). `RetriesAndTakeoversTest#aBatchWithAnUnknownOutcomeMayBeLoggedOnceBehindAnotherProducersNewerOne` has taken the marked test's place.
