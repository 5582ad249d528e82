# OPS-1111: the lag leaves out a topic without a commit

**Who found it.** A model that tested the fix of [OPS-1008](bug-ops-1008.md) and had not written it.

**How it showed.** `tally lag` said 0 for a group whose backlog was in a topic in which it had never committed.

**Cause.** `LagMeter` takes a group's topics from its positions. The notes of its starts have only hashes of the names.

**Fix.** Where the gateway notes that a group has begun in a topic, it now also stores a note with both names in full. `LagSurvey`, `LagMeter` and `lag_records` list those.
To match the hashes against the list of topics would not have found a group that has no commit at all. Such a group counts only while it runs, or every console consumer with a throwaway name would fall behind for good.

**Tests.** `ResumedOffsetsTest#andTheTopicsWithoutOne`, which was the marked test, and `#onceItHasStoppedOnlyAGroupWithACommitElsewhereKeepsThatLag`.

**Cost.** One more row for each such group and topic, in a write that was made anyway. A running group that never commits now shows a growing lag, as it would read all that again after a rebalance.
A group whose start the gateway [cannot know](../where-a-group-began.md) has no lag there, and nor has one whose name takes 1,000 bytes together with the topic's.
