# KC-22: new records fail after an idempotent producer has given up on another

This bug is open. A model that read the documents and the code listed it.

**Cause.** librdkafka joins what is left of a logged batch to new records, under a new epoch. `EarlierEpoch` refuses that batch whole.

**What was weighed.** A batch has one answer. To log its new rest and fail it would make an app that sends failed records again double those too. To log the rest and acknowledge it would lose records where the beginning only equals logged ones, as with an app that repeats a value under one timestamp.

The rest could be logged safely where this gateway knows that it never acknowledged the beginning. That would narrow the bug, and has not been tried. The claim would have to say where the new epoch's first records lie, or its retry fails. It would not end it, since an acknowledgement can be lost, and a new gateway does not know.

**Test.** `RenumberedBatchTest` has its marked test.

**An attempt.** A draft logged the rest of such a batch and acknowledged it, and the marked test passed. But a producer that sent `pay`, and in its next epoch `pay` and `new`, then had three records acknowledged and two logged. The gateway gets the same bytes in that case as in the bug. A retry of that batch was also called out of order. The draft was dropped.
