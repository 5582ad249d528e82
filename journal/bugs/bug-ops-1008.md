# OPS-1008: `tally lag` and its metric say 0 for a stuck Kafka group whose backlog is where it has yet to commit

**Who found it.** A model that tested the operator's tools and had not written them.

**The promise.** C32 and K42 promise how far behind each group is, Kafka's too. To the letter they count only what lies beyond a saved position, but the total is read as the group's backlog, and it already counts added partitions that have no position.

**How it showed.** A librdkafka group with `auto.offset.reset=earliest` held both partitions of a topic. It read and committed three messages in the first, while the second was still empty, and then stopped polling.
Then 1,000 messages went to the second. `tally lag` showed a lag of 0 in one partition, and exited 0. The gateway's `lag_records` was 0, although that gateway had given the second partition to the group's live consumer.

**The control.** With `CONTROL=1` the backlog goes to the first partition, and both say 1,000.

**The cause.** librdkafka commits only in partitions from which it has read. `LagMeter` counts the partitions that have a position, and those that a growth has added since, and leaves the topic's other partitions out of the total in silence.
The gateway's note of a group's first start may tell which partitions it has asked for.

**Fix.** The gateway [notes how a group's members begin](bug-gw-805.md). `LagMeter` counts a partition without a commit from its start if they begin there, or from where a running group has begun.
Other such partitions are no backlog: a stopped group with `latest` will never read those records, and a consumer that assigns itself partitions may not want them.

**Test.** `ResumedOffsetsTest#theLagOfAGroupThatReadsFromTheStartHasThePartitionsWithoutACommit`.

**Cost.** None.
