# NEW-KAFKA-100: a gateway that was stopping after a loss failed batches for good

It came with the fix of [NEW-KAFKA-44](bug-new-kafka-44.md). `GatewayAfterALossTest#itStopsAndSaysWhyAndTheNextOneServes` met it once on a crowded machine.

**How it showed.** A recovery had lost a write of the gateway's claim. Before the gateway exited, it answered a batch with `UNKNOWN_SERVER_ERROR`, which no client retries. A moment earlier or later, the same batch got `NOT_LEADER_OR_FOLLOWER` and the reason for the stop. Nothing was lost or doubled.

**Cause.** Such a gateway writes its claim again before it stops. The first write shows it the recovery, which puts its producers in doubt, and a second one stores that doubt. A batch that arrived in between met the doubt before it met the handover log, which had already ended.

**Fix.** Once a gateway has found the loss, it answers with `NOT_LEADER_OR_FOLLOWER` and its reason wherever it would have said `UNKNOWN_SERVER_ERROR` to a batch. The next gateway decides on the retry, as it would if the answer had been lost.

**Test.** `GatewayAfterALossTest#itAsksForARetryForAsLongAsItIsStopping` sends without a pause until the gateway exits. It fails without the fix.

**Cost.** None.
