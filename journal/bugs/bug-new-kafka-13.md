# NEW-KAFKA-13: a producer that was forgotten to make room had its retry logged twice

**How it showed.** By reading, and then on real processes. After 33,000 other pairs of a producer and a partition had come to a gateway with 512 MiB of heap, a retry was logged again. Six producers in 6,000 partitions are as many.

**Cause.** At the limit the pair that had been idle the longest was forgotten, however briefly that was. After a restart it could even be a busy one, whose run was old.

**Fix.** Only a pair that is past sending anything again is forgotten. If there is none, a newcomer gets `NOT_ENOUGH_REPLICAS` with the reason, and retries. Its first sequence number is noted meanwhile, so that its batches keep their order.

**Test.** `CrowdOfProducersTest`.

**Cost.** An app can have 100,000 such pairs in any 15 minutes, or one for each 16 KiB of heap, and further ones wait. After a restart the pairs of the last 30 minutes count.

**Second reading.** By reading: a busy or an inherited pair at the head of the table only delays newcomers, and a waiting one that is forgotten has sent nothing. The test counts pairs, and depends on no timing.
