# CONN-307: a Kafka group skipped an added partition's records if group 0 was down when it started

**Who found it.** A model that tested this part and had not written it.

**How it showed.** The topic had grown unseen by the holder. With group 0 frozen, a Java consumer was told that it had no offset in the new partition, and passed 100 records.

**Cause.** The gateway said from an old copy that the partition did not exist, and took that for the lack of an offset.

**Fix.** The fix of [GW-203](bug-gw-203.md) mended it: only a quorum can show that a partition does not exist. The request then fails with an error that [each client retries](bug-spec-1.md).

**Tests.** `RecoveredTopicTest#whileGroupZeroIsDownNoConsumerIsToldThatItHasNoOffsetInAnUnknownPartition`.

**Cost.** Such a consumer waits for group 0.
