# NEW-KAFKA-15: after a restart, a kafkajs producer stops at a retry of a trimmed batch

This bug is open. It is what is left of [NEW-KAFKA-10](bug-new-kafka-10.md).

**How it shows.** A batch is logged, the gateway dies before it answers, and the topic trims the batch before the retry reaches the next gateway. Every retry gets `REQUEST_TIMED_OUT` until the producer is restarted. Nothing is lost or doubled.
A real kafkajs producer stopped after a takeover in a topic that keeps one second, most likely for this reason.

**Cause.** kafkajs passes the numbers of a batch that it has given up to its next one, and the log shows only that the numbers were used. Acknowledging could lose a record ([NEW-KAFKA-2](bug-new-kafka-2.md)).

**What was weighed.** The gateway would have to store a hash of each such batch in the claim before it sends it. Unlike the timestamps that it stores now, those hashes would decide an acknowledgement, so none could be dropped for room.

**Second reading.** A second design was worked through, and not built either. A note of each producer's latest hash could be dropped for room, since a missing hash only gives today's timeout. But it must be certified before every batch
from a client without a name, in any topic that is limited by bytes. Each write of the claim repeats up to 200 entries and all notes, and is kept for 30 days against the member's `retained-bytes`. At 30 batches a second and 8 KB a write
that is 620 GB, and a member at that limit can publish nothing. It would need a small register of its own that the claim fences.

**A real attempt.** That design was then built, with writes that only amend the last one, and the test below passed on real processes. It was taken out again. By calculation a write still takes 500 bytes and 44 more for each partition
in use, and a request to over 64 partitions repeats the whole claim. A busy producer would fill a member's share of 73 GiB within days, in just those topics whose owners have asked to keep little, and all of that member's apps would then wait.
That is worse than one producer that must be restarted. The hashes need a topic that keeps them for minutes. [NEW-KAFKA-20](bug-new-kafka-20.md) has since brought one, and using its `Marks` for them is left to try.

**Test.** `KafkajsRetryTest#theNextGatewayAcknowledgesThatRetryToo`, which is marked as expected to fail.
