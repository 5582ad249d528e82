# GW-15: describing over 2,000 groups at once never succeeded

**How it showed.** Kafka's admin client timed out on 2,001 groups, and succeeded on 1,900.

**Cause.** Describing a group made it active, and an app may have 2,000 active groups.

**Fix.** A group that is only described is not created.

**Test.** `DescribeManyGroupsTest`, on real processes.

**Cost.** None.

**Second reading.** On real processes Kafka's admin client described 10,000 groups in 10 s, and 50,000 in 21 s. Each group still takes a question to a quorum. 100,000 were not tried.
