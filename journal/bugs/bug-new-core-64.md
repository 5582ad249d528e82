# NEW-CORE-64: a restart made a following node forget that its governance log is a lost branch

**How it showed.** A tester found it on real processes, while attacking the fix of [NEW-OPERATOR-17](bug-new-operator-17.md). Group 1 had halted on a lost branch, and an app was revoked.
After a power cut of everything, group 1 came up before group 0, and logged that app's message. With group 0 up, it stayed halted.

**Cause.** `LostGovernance` kept what it was shown in memory only. Unlike in [NEW-CORE-40](bug-new-core-40.md), these nodes had known.

**Fix.** The number of that recovery is stored with the node's `RecoveryStatus`, and read at each start.

**Test.** `FollowerOnALostBranchTest#theyStayHaltedAfterARestartWhileTheirParentIsOutOfReach`, which failed before.
The tester's script was run again on real processes. The two nodes of group 1 that it asks still reported the lost branch 25 s after a restart with group 0 up, and 25 s after one with group 0 down.

**What remains.** By reading, the rival batch itself is not stored. So after a restart the node cannot show the loss to its own children until it hears its parent again. Children that never knew are as in [NEW-CORE-40](bug-new-core-40.md).

**Cost.** That record has 8 more bytes, so the data folder's format is now 11.
