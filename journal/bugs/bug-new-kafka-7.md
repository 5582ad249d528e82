# NEW-KAFKA-7: a renumbered batch was logged twice if its ID had expired, or if it was the first of its epoch

These are what was left of [CHK-7](bug-chk-7.md).

**How it showed.** With requests made by hand on real processes, a batch was logged again under a new epoch when

1. a gateway had sent it under an inherited ID, which expired before the batch came again;
2. it had come in time, and waited in the gateway through an outage in which the ID expired; or
3. it was the first of its epoch, and its client gave no name.

**Cause.** The comparison was skipped if the ID had expired by the time of comparing, and for that first batch.

**Fix.** It is skipped only if the batch *arrived* after the expiry and nothing was sent in the second half of the ID's life, which the handover log notes. Members forget an expired ID's latest slice and answer 0 for it,
so the gateway takes its end from the proof of absence. If that proof is trimmed, [NEW-KAFKA-6](bug-new-kafka-6.md) applies. The first batch of an epoch is compared like any other, and a client without a name may cut batches anew, as librdkafka does.

**Tests.** `SleeperInATrimmedPartitionTest#norIsItUnderANewEpoch` and `RenumberedBatchTest#norIsTheFirstBatchOfAnEpochFromAClientThatGivesNoName`. The second way takes a long outage, and was run by hand: it doubled without the fix, and did not with it.
`GatewayTest#aBatchThatIsSentAgainToANewProcessGetsItsFirstOffset` had expected the third way's double. It now expects the refusal, and goes on with a batch that differs in one record.

**Cost.** A comparison just after an ID's expiry waits up to a minute for the proof.

**Second reading.** By reading: an ID that has expired by the gateway's clock alone, and one that never logged anything. Neither lets a batch through uncompared. The changed `GatewayTest` still shows that a retry after a restart gets the offset
of its own producer and epoch, and still checks the whole log.
