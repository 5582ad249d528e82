# NEW-KAFKA-10: a kafkajs producer stopped for good at a retry of a trimmed batch, though the gateway knew that batch

**How it showed.** On real processes, a kafkajs producer never got past a record after an outage of 8 s, in a topic that keeps one second. Requests made by hand showed why.

**Cause.** [NEW-KAFKA-2](bug-new-kafka-2.md) answers `REQUEST_TIMED_OUT` whenever anything was sent under the trimmed numbers before, even if that was this very batch.

**Fix.** Where the topic can trim soon, the gateway keeps a hash of such a producer's latest batch, without its timestamps, for as long as nothing else has been sent under its numbers. A retry with that hash is acknowledged.

**What it did not cover.** The next gateway did not have the hash. That was [NEW-KAFKA-15](bug-new-kafka-15.md).

**Test.** `KafkajsRetryTest#aRetryOfATrimmedBatchIsAcknowledgedAndAnotherUnderItsNumbersIsNot`.

**Cost.** Those batches are hashed once more.

**Second reading.** By reading, the hash is dropped whenever other records are sent under its numbers. The test could fail by chance, with the batch's true offset, if the gateway's member had not trimmed yet. It now waits for every member.
The expected failure of NEW-KAFKA-15 cannot pass by chance, as such a member would give that offset too.
