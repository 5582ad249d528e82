# GW-303: a monitor's look-up made a group's lag 0

**Who found it.** A model that tested the gateway on real processes and had not written it.

**How it showed.** A consumer with `earliest` had paused a partition of 100 records. After `kafka-consumer-groups --describe`, `tally lag` and the metric said 0.

**Cause.** The monitor's connection had named the group, so the end that it looked up was stored as the group's beginning.

**Fix.** A look-up under another client ID than the member's is ignored. And the lag counts from a stored end only if a [member has fetched there](../a-beginning-is-a-fetch.md), or nothing shows that the group begins at a record.
In the second case the end is a bound: the group has at least the records since then to read. To leave the partition out would have shown a paused group with `latest` as having no lag.

**Test.** `GroupStartsTest#aMonitorsLookUpDoesNotHideTheBacklogOfAPausedPartition`.
