# NEW-DISKS-11: in an exchange of many groups, two liars could take every partition ID

**How it showed.** With 142 groups, which are a thousand machines, two members created 1,014,164 and 985,836 partitions within their limits. Nobody could create a topic after that, and no deletion or vote would have changed it (P9).

**Cause.** A member's limit `partitions` holds for each group, but all groups draw on the same 2,000,000 IDs, which are never used again.

**Fix.** The limit counts for at most 40 groups, so the founding shares add up to no more than the IDs.

**Test.** `DeletedTopicsRoomTest#inManyGroupsLiarsCannotTakeTheOthersPartitionIds`.

**Cost.** Beyond 40 groups, one of seven members needs a quorum to have more than 285,680 partitions.

**Second reading.** By reading only: 40 groups' founding shares add up to no more than the 2,000,000 IDs, and the TypeScript verifier has no copy of the rule. No fault was found.
