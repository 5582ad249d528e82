# NEW-CORE-40: a following group that cannot hear its parent logs the messages of a revoked app

**How it showed.** It is what remains of [NEW-CORE-38](bug-new-core-38.md), which a tester of the operators' commands found by starting group 1 fifteen seconds before group 0.

**Cause.** The revocation has not reached the group.

**Fix.** To that group, an outage of group 0 looks the same whether or not a revocation came just before it, and its topics must go on working. So the command no longer [confirms](../confirming-a-revocation.md) a revocation that some group lacks.

**Tests.** `RevocationInEveryGroupTest` and `SilentParentTest`. The old test asked a group to heed what it had never heard. `MissedDecisionsTest#itLogsNothingOfARevokedAppOnceAQuorumHasStoredThatThoughItsParentIsOutOfReach` replaces it.
