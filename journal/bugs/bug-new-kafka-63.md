# NEW-KAFKA-63: a fetch of receipts ignored its size limit

**How it showed.** A tester of the clients found it, on real processes. A topic had a record of 950 KB in each of 128 partitions. kcat asked for at most 50 MB of its receipts, got 120 MB, and failed again and again.

**Cause.** A receipt went into the answer whatever room was left.

**Fix.** As with records, only an answer's first may exceed the limits. One that does not fit is left out, and the next fetch finds its look-up done.

**Test.** `SlowReceiptTest#soDoesItWithReceiptsForWhichAnAnswerHadNoRoom`, which fails without the fix.

**Cost.** None.
