# SPEC-8: a record with over 1,024 headers jammed its partition

**Found.** A model that compared the gateway with Kafka's sources found it. The Java producer split and resent the batch 11,000 times in 30 s.

**Cause.** The answer was `MESSAGE_TOO_LARGE`, which that client takes to be about bytes.

**Fix.** `IncomingBatch` refuses it with `INVALID_RECORD`.

**Cost.** The other records of that batch fail with it.

**Test.** `RefusedRecordsTest.aRecordWithTooManyHeadersGetsAnErrorThatNoClientRetries`.
