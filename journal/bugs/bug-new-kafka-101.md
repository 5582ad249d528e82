# NEW-KAFKA-101: a request for a producer ID could stop waiting for the claim at once

A developer of the gateway found it while looking for siblings of [NEW-KAFKA-100](bug-new-kafka-100.md).

**How it showed.** A request for an ID should wait up to 5 s for the claim, because an ID that is given out without it is in doubt after a recovery ([NEW-KAFKA-44](bug-new-kafka-44.md)). Once in every 30 s of an outage, it was answered sooner. If the members came back from a recovery just then, a new producer's first batches could fail for nothing. Tests in `LostRunsTest` that start a producer right after a recovery could meet this too.

**Cause.** The request waited only for the look at the claim that was under way, which could have nearly used up its own time.

**Fix.** If that look fails, the request waits for the next one, within the same 5 s.

**Test.** `ProducerIdInAnOutageTest`, which fails without the fix.

**Cost.** None beyond the 5 s that were intended.
