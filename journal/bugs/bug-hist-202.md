# HIST-202: after a growth, one group of nodes stopped Kafka consumers in all partitions

**Who found it.** A model that tested this part and had not written it.

**How it showed.** A restarted consumer read nothing in 60 s while the nodes of an added partition were down.

**Cause.** The gateway asked those nodes for the partition's start, and one failure fails the whole answer. Kafka's clients retry it whole even if only one partition has an error.

**Fix.** If those nodes answer neither of two questions in 2 s each, the group is given 0, which is its true position there.

**Tests.** `OffsetsAcrossGroupsTest#aGroupGetsItsOffsetsWhileTheNodesOfAnAddedPartitionAreDown`.

**Cost.** If unread records have also expired there, the consumer gets `OFFSET_OUT_OF_RANGE`, as for any expired offset.
