# GW-302: a group that had begun at the end was sent through a partition's history

**Who found it.** A model that tested the gateway on real processes and had not written it.

**How it showed.** A trial run had asked for the group's offsets before the topic grew. A later run with `latest` committed in the old partition, and at its next rebalance got all 100 old records of the new one.

**Cause.** The note of a group's first start kept its count of partitions for good, so the partition counted as added since.

**Fix.** A run's first question in a topic without an offset notes the count anew. It also notes the run's own count, so a partition that is added while the group runs is still read from its start, whatever the client.
To let the run's beginning overrule the added partition was not enough, since the history would have come at the next run.

**Test.** `GroupStartsTest#aTrialRunBeforeAGrowthDoesNotSendALaterRunThroughTheHistory`.

**Cost and limit.** Each run without an offset writes at its start and its end. A group that assigns itself partitions has no runs, and keeps its first count.
