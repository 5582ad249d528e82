# NEW-CORE-64: a restart made a following node forget that its governance log is a lost branch

**How it showed.** A tester found it on real processes, while attacking the fix of [NEW-OPERATOR-17](bug-new-operator-17.md). Group 1 had halted on a lost branch, and an app was revoked.
After a power cut of everything, group 1 came up before group 0, and logged that app's message. With group 0 up, it stayed halted.

**Cause.** `LostGovernance` kept what it was shown in memory only. Unlike in [NEW-CORE-40](bug-new-core-40.md), these nodes had known.

**Fix.** The number of that recovery is stored with the node's `RecoveryStatus`, and read at each start.

**Test.** `FollowerOnALostBranchTest#theyStayHaltedAfterARestartWhileTheirParentIsOutOfReach`, which failed before.

**Cost.** That record has 8 more bytes, so the data folder's format is now 11.
