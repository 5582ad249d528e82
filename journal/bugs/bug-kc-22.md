# KC-22: new records fail after an idempotent producer has given up on another

This bug is open. A model that read the documents and the code listed it.

**Cause.** librdkafka joins what is left of a logged batch to new records, under a new epoch. `EarlierEpoch` refuses that batch whole.

**What was weighed.** A batch has one answer. To log its new rest and fail it would make an app that sends failed records again double those too. To log the rest and acknowledge it would lose records where the beginning only equals logged ones, as with an app that repeats a value under one timestamp.

The rest could be logged safely where this gateway knows that it never acknowledged the beginning. That would narrow the bug, and has not been tried. The claim would have to say where the new epoch's first records lie, or its retry fails. It would not end it, since an acknowledgement can be lost, and a new gateway does not know.

**Test.** `RenumberedBatchTest` has its marked test.

**An attempt.** A draft logged the rest of such a batch and acknowledged it, and the marked test passed. But a producer that sent `pay`, and in its next epoch `pay` and `new`, then had three records acknowledged and two logged. The gateway gets the same bytes in that case as in the bug. A retry of that batch was also called out of order. The draft was dropped.

**Narrowed.** Where this gateway began the run and has never acknowledged the logged records, the new records no longer fail. The new epoch goes on under the old ID, from the number of the batch's first record. Its beginning is then an ordinary retry, also at the next gateway, and no format changes. Each logged record is acknowledged at most once, so the case of `pay` and `new` loses nothing. `RenumberedRecordsTest` shows it.

The first try took a failed send for the sign that nothing had been acknowledged. But the gateway's sends never time out, and succeed when the outage ends. So `EpochAnswers` notes what was really answered, and the run is kept from being passed on.

**What stays.** The marked test acknowledges the first batch, so it still fails. After a lost acknowledgement or a takeover, a renumbered record and a repeated one have the same bytes. A batch also still fails if it is logged whole, is over 1 MiB, has its first record twice, or another producer has taken its ID. The cost is one further publisher ID in each partition where librdkafka gives up in an outage.
