# GW-5: a replaced gateway called a logged batch out of order

**How it showed.** A gateway froze while it stored a run, and was replaced. On waking it answered `OUT_OF_ORDER_SEQUENCE_NUMBER` to a batch that its successor had logged. The Java producer renumbers a batch at that answer.

**Cause.** The answer waited for the claim to be confirmed. The claim's own write failed with `SEQUENCE_CONFLICT`, and that error reached the producer as if it were the batch's.

**Fix.** `IdempotentProducers.asTheHolder` turns an error of the claim into one that producers retry. Only "the register cannot be created" stays final.

**Siblings.** The wait for the inherited runs goes through the same method. The library's own `SEQUENCE_GAP` and `SEQUENCE_CONFLICT` now wait for the claim too. Neither has a test of its own.

**Test.** `ReplacedBusyGatewayTest`, on real processes.

**Cost.** None.

**Second reading.** By reading only: every path to `OUT_OF_ORDER_SEQUENCE_NUMBER` waits for the claim. Nothing was found.
