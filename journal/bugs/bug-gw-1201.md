# GW-1201: after a stall, a Java producer with few retries failed its sends for 20 s

**Found by** a model that tested the fix of [GW-701](bug-gw-701.md) on real processes and had not written it.

**How it showed.** After a stall of 6 s, producers with 0 and 3 retries failed 185 and 153 records that they sent afterwards.

**Cause.** New batches waited for refused ones that the producer had given up, and were then refused and given up in turn.

[That page](bug-gw-701.md) has the fix and its test. The batches that are under way as the stall ends can still use up their tries.

**Why that stayed open.** Such a batch waits for an earlier one that has just run out of tries. The gateway sees the same of a producer that has one more try, and to let the batch pass would reorder that producer. `RetryOrderTest#oneThatWasUnderWayWithABatchThatIsGivenUpIsSentByItsLastTry` was the marked test.

**The last fix.** With [a broker for each group of nodes](../one-cluster-for-kafkas-clients.md) no batch is refused in a stall, so none uses up a try. `OneGroupDownTest#aProducerThatRetriesNothingLosesNoRecordToAnOutageWithinItsTimeout` shows it.
