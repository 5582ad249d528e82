# GW-301: a new group with `earliest` was given a partition's end, and skipped its backlog

**Who found it.** A model that tested the gateway on real processes and had not written it.

**How it showed.** A Java consumer logged its lag, and had paused one partition. All records of another had expired. After a rebalance it got 1 of 101 records, with no error.

**Cause.** A fetch at the end of one partition marked the whole group as `latest`, and every end that it had looked up was then given out.

**Fix.** An end is given only in the partition in which a member has fetched from one. [A page of its own](../a-beginning-is-a-fetch.md) has the options and the costs.
The same mistake lay in three more places. A stranger that names the group could pass for a member that had paused. A member that had caught up from an offset of its own could pass for one that began at the end. And one that went back from the end was given the end again.

**Tests.** `GroupStartsTest#aFetchAtTheEndOfOnePartitionDoesNotPassOverTheBacklogOfAPausedOne` and the three that follow it, and `SeededGroupStartsTest`.
