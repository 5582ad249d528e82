# NEW-CORE-40: a following group that cannot hear its parent logs the messages of a revoked app (open)

**How it showed.** It is what remains of [NEW-CORE-38](bug-new-core-38.md), which a tester of the operators' commands found by starting group 1 fifteen seconds before group 0.

**Cause.** The revocation has not reached the group.

**Why no fix is possible.** To that group, an outage of group 0 looks the same whether or not a revocation came just before it. In the one case its topics must go on working, so it logs the message in the other too.
A trim can wait without harm, and [now does](bug-new-core-39.md). After an outage of everything, starting group 0 first avoids it.

**Test.** `MissedDecisionsTest#itLogsNothingOfARevokedAppWhileItsParentIsOutOfReach`, marked as expected to fail.
