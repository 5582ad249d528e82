# OUT-9: a static member that had restarted did not get added partitions

**Who found it.** A model that tested this part and had not written it.

**How it showed.** Nobody read the new partition, with librdkafka, kafka-python and aiokafka. Kafka fails in the same way.

**Cause.** A returning leader gets its old assignment, and only a leader that has made the assignment watches for a growth.

**Fix.** The gateway watches in its place, and starts one rebalance if a topic has partitions beyond the last that is assigned.

**Tests.** `ResumedOffsetsTest#aStaticLeaderThatReturnsAfterAGrowthGetsTheNewPartition`.

**Cost.** An assignor that leaves out a topic's last partitions causes one rebalance when its leader returns.
