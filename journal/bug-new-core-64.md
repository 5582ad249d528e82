# NEW-CORE-64: a restart makes a following node forget that its governance log is a lost branch (open)

**How it showed.** A tester found it on real processes, while attacking the fix of [NEW-OPERATOR-17](bug-new-operator-17.md). Group 1 had halted on a lost branch, and an app was revoked.
After a power cut of everything, group 1 came up before group 0, and logged that app's message. With group 0 up, it stayed halted.

**Cause.** `LostGovernance` keeps what it was shown in memory only. Unlike in [NEW-CORE-40](bug-new-core-40.md), these nodes had known.

**What is left to try.** The number of that recovery could be stored with the node's state. That changes the journal and the state file, and the bug was found too late to test such a change. Nothing was built.

**Test.** `FollowerOnALostBranchTest#theyStayHaltedAfterARestartWhileTheirParentIsOutOfReach`, marked as expected to fail.
