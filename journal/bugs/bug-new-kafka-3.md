# NEW-KAFKA-3: a consumer that paused a partition on a lost branch was let read on

**How it showed.** By reading, and then in a unit test. A partition that was answered `CORRUPT_MESSAGE` ([NEW-GATEWAY-1](bug-new-gateway-1.md)) started afresh at the same offset once the consumer had not asked for it for 30 s.
It would have skipped the new branch's records below that offset.

**Cause.** The gateway forgets partitions that a consumer has left, and the mark went with the buffer.

**Fix.** Such a partition is kept for as long as the connection lasts. Its messages are dropped, since up to 16 MiB of them would otherwise have stopped the connection's other partitions.

**Test.** `FetchBuffersTest#evenIfItHasPausedThePartitionMeanwhile`. The dropping of the messages has no test.

**Cost.** None.

**Second reading.** By reading only: the mark survives an interruption of the subscriber, every error that is answered, and a fetch at any offset that the buffer had held. Nothing was found.
