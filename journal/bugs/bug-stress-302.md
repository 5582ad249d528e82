# STRESS-302: with 12,000 saved groups, `tally lag` failed and blamed healthy members

**Found by** a model that ran the system at ten times its usual sizes and had not written it.

**How it showed.** Seven healthy members held 12,000 saved groups of one member. Two calls of three ended with "Too few members answered", after 64 and 107 s, and cost each node 43 CPU seconds. The third passed in 82 s. With 2,000 groups a call took 5 s.

**Cause.** `LagSurvey` asked about all groups at once, so questions waited behind each other and missed their 2 s. For each that did, the client then asked all members for the publisher's row, which is the fix of [STORE-201](bug-store-201.md). A node worked that out from a whole stored block each time. So slowness brought dearer questions, and those brought more slowness.

**Fix.** It has three parts.

- A survey has at most 32 groups under way.
- Only the members that have not answered are asked for the row.
- A node keeps the rows that it has last shown, for eight checkpoints in each shard. Every `resume` asks the same question, so this is for many readers that restart together, which no bound in one client can help.

With all three, two calls on seven real members passed in 26 and 24 s, and cost each node 7.8 and 7.0 CPU seconds. The parts were not measured apart.

**What lost.** To ask for the row only if a member has said that it cannot read its history would remove the dearer question altogether. But a store that hangs leaves its member silent for up to two minutes, just like a busy one. STORE-201 would have come back for that case.

**Tests.** `RestartTest#onlyTheMembersThatHaveNotShownTheLastSliceAreAskedForTheRow` and `ClosedTopicsCheckpointsTest#theRowsOfACheckpointAreWorkedOutOnceAndThoseOfTheNextAnew`. `LagSurveyTest` counts the groups under way. What the bound gains shows only with thousands of groups on real nodes.
