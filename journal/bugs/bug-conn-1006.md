# CONN-1006: after a loss, a Java consumer was told of a corrupt message and did not go back

**Found by** a model that tested the clients on real processes and had not written them.

**How it showed.** A consumer and its gateway ran through a recovery that lost 50 records which it had read. For 30 s every poll threw, and it got none of 80 new records. A Streams job and a Connect sink stopped.

**Cause.** The gateway fences a consumer by the last recovery that it has heard of, and asked for that only at a commit or a request for metadata.

**Fix.** A divergence makes it ask, and until the answer the consumer gets an error that it retries.

**Cost.** Without a quorum, `CORRUPT_MESSAGE` comes up to 6 s later. No record is served meanwhile.

**Test.** `OffsetsAcrossGroupsTest#oneThatStaysConnectedGoesBackWithoutAnError` fails without the fix.
