# GW-3: librdkafka was told the offsets of other people's records

**How it showed.** Another publisher's message got between two slices of one batch. kcat then reported the offsets −1, 0, 1, 2 and so on for that batch.

**Cause.** The gateway said "unknown" with the base offset −1. Only the Java client treats that value specially. librdkafka counts on from it.

**Fix.** Every client but Java's gets −1,000,000, which stays negative over the 100,000 records that a batch may have. Answers with an error carry the same base.

**Test.** `PartedBatchOffsetsTest`, with kcat on real processes.

**Cost.** Clients other than Java's see another negative number than −1.

**Second reading.** By reading only: the base stays negative over the largest batch. Nothing was found.
