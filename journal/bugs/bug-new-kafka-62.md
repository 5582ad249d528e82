# NEW-KAFKA-62: a consumer that was behind in one partition was told a false end of the others

**How it showed.** A tester of the clients found it, on real processes and with no fault. A librdkafka consumer paused, and 40 MB went to one of its partitions and a few records to the others. When it resumed, it was told that those were empty.
Nothing was lost, but an app that reads up to the end would have stopped early.

**Cause.** A fetch gave the end that a quorum had shown at the start, or else how far the gateway had read. Once 16 MiB are read ahead, reading pauses in all partitions of the connection, and so their ends stood still.

**Fix.** If reading has been paused over a second after the end was asked for, the gateway asks again. Until the answer, a fetch that would reach the old end gives the high watermark −1, as in [NEW-KAFKA-42](bug-new-kafka-42.md).

**What was left.** A gateway that was cut off from the members went on giving a running consumer the last end that it knew: [NEW-KAFKA-74](bug-new-kafka-74.md).

**Test.** `FreshOffsetsTest#norDoesItGiveAnOldEndWhileTheConsumerIsBehindInAnotherPartition`, which fails without the fix.

**Cost.** A connection that is behind asks for each partition's end once a second, and for at most 200 a second. So with 6,000 partitions it may wait 30 s for one.
