# NEW-KAFKA-27: half of a kafkajs batch was logged, though it was called out of order

**How it showed.** A tester of the clients found it, on real processes. An answer was lost, and kafkajs gave that batch's number to two records of 700 KB. The send failed, and the log held the second record.

**Cause.** The batch's slices were sent all at once. The first was in conflict, and the second had the next free number.

**Fix.** Where its numbers may be another batch's, a batch goes one slice at a time.

**Test.** `KafkajsRetryTest#noSliceOfABatchIsLoggedIfItsFirstNumberIsAnothers`, which fails without the fix.

**Cost.** Such a batch takes a round trip for each MiB. That is a retry from a client without a name, and its next batches after a failure or a restart.
