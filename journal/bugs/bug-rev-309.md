# REV-309: `find` missed a partition and exited 0

**Found by** a model that had not written the code, on real processes.

**How it showed.** A topic grew into group 0 while its group 1 was down. Then group 0 went down and group 1 returned. `find` showed a payment's order, missed its cancellation, and exited 0.

**Cause.** It took the count of partitions from `TallyClient.topic`, which makes do without a quorum.

**Fix.** It takes the count from the list of topics, and exits 1 with "There may be others" unless a quorum has confirmed that list. It now also asks for a partition's trim point after it has looked up `--since`, and no longer before. A trim between the two had gone unnoticed.

**Test.** The end of `RevocationInEveryGroupTest.aRevocationSucceedsOnlyOnceItHoldsWithoutGroupZero`, which has group 0 down anyway.

**Cost.** One more question to group 0. While that group is down, only a search of one partition can exit 0.
