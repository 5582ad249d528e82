# NEW-PROGRESS-16: a censor of a new topic's first slices was never measured by them

**How it showed.** The full check found it, after the fix of [NEW-PROGRESS-14](bug-new-progress-14.md). A leader that ignored the first slices of a new topic lost its partitions after 780 ms, where the test allows 500.

**Cause.** A late slice that rested on a decision which its leader had not announced was dropped from that leader's measure for good. An announcement waits for the next heartbeat, so that excused any leader just after a decision.

**Fix.** Such a slice stays in the measure, and its wait counts anew until the leader has announced the decision. The leader then has its whole allowance.

**Test.** `ShunningTest#aCensorCaughtInSomePartitionsGetsNoTimeInTheRest`, which is unchanged, and fails without the fix. `UninformedLeaderTest` still passes.

**Cost.** None.
