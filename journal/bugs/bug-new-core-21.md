# NEW-CORE-21: a liar could put a rebuilt node back on the lost branch of the governance log, every time

**How it showed.** In a test, written after reading the fix of [REC-5](bug-rec-5.md). After a recovery of group 0 that lost a decision, a node of another group was started with an empty disk. A lying peer sent it the lost branch at once, and it took no later decision.
To rebuild it is the guide's only remedy, and the liar could spoil each attempt.

**Cause.** An empty node asks only the parent group in its first 3 s, but it took what a peer sent unasked.

**Fix.** For that time it takes no governance from its peers. It still asks a second member of the parent group after half a second, which gives a liar there its chance if the node's own member has not answered by then.

**Test.** `LostRevocationTest#andThoughALiarOffersItTheLostBranchAtOnce`, which failed before the fix.
`ForgottenPlacementTest` used the same trick, so its liar now waits 4 s. Both of its planted bugs are still caught.

**Cost.** None.

**Second reading.** By reading only: a peer's ranges reach the governance log by one path, which the wait guards. `ForgottenPlacementTest` has the same assertions, and its liar's range is still taken after the wait. No fault was found.

**Second reading.** By reading, the wait ends after 30 heartbeats whatever anybody sends, so it cannot keep a node from its peers for good. Nothing was found.
