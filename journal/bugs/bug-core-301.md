# CORE-301: `tally topic create` succeeded for a deleted topic

**Found by** a model that tested the core on real processes and had not written it.

**How it showed.** The command said that the topic exists, on the word of a member that had missed its deletion.

**Cause.** Only an objection was put to a quorum.

**Fix.** So is the answer that the topic exists.

**What else was considered.** Marking the result as possibly stale. No present caller would look at that.

**Tests.** `ChangedTopicTest#aMemberThatHidesTheDeletionCannotMakeACreationSucceed`.

**Cost.** One more round trip. While group 0 has no quorum, the call fails for an existing topic too.
