# GW-R1: a batch could be acknowledged though only its first slice was logged

**How it showed.** By reading. If a batch's first slice had been logged and trimmed, and a later one failed or was never sent, the answer was `DUPLICATE_SEQUENCE_NUMBER`, which clients take for success.

**Cause.** The batch took the error of whichever record came first, and `RECEIPT_EXPIRED` was translated as if it spoke of them all.

**Fix.** `BatchOutcome` looks at every record. A trimmed one counts as logged, any other error fails the batch, and the part of a batch that lies in a further run is sent too.
A batch that is wholly logged but lacks receipts succeeds with an unknown offset. The gateway no longer says `DUPLICATE_SEQUENCE_NUMBER` at all.

**Sibling.** Producers that are not idempotent had the same fault, and use the same class.

**Test.** `BatchOutcomeTest`. The case was not provoked on real processes.

**Cost.** None.

**Second reading.** That a trimmed record counts as logged is wrong for a client that uses its numbers again: see [NEW-KAFKA-2](bug-new-kafka-2.md).
