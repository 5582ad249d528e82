# OPS-1102: `tally audit` called an exchange not sound while a topic was being created

**Found by** a model that [went through the tools' answers](../checks/what-the-tools-answer-in-doubt.md).

**How it showed.** An audit ran beside a `tally status` that created its test topic. It printed `NOT SOUND` and exited 1, because no member knew the new partition.

**Cause.** The governance log lists a topic a moment before the nodes have its partitions.

**Fix.** In an audit's first 5 s, a member that does not know a partition is asked again.

**Test.** `AuditorTest#aPartitionThatTheNodesAreAboutToGetIsNoFlaw`.
