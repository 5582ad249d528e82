# GW-15: describing over 2,000 groups at once never succeeded

**How it showed.** Kafka's admin client timed out on 2,001 groups, and succeeded on 1,900.

**Cause.** Describing a group made it active, and an app may have 2,000 active groups.

**Fix.** A group that is only described is not created.

**Test.** `DescribeManyGroupsTest`, on real processes.

**Cost.** None.
