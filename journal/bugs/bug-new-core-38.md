# NEW-CORE-38: a following group that came back logged a message of an app that had been revoked meanwhile

**How it showed.** The tester who found [NEW-CORE-37](bug-new-core-37.md) saw it in the same runs. A message was logged about 25 s after its app had been revoked, by a group that had been paused or down since before that. Group 0 was in reach.

**Cause.** The same: the group went on at once under the decisions that it had.

**Fix.** After a start, a cut-off from its group, or a pause of over 2 s, a node of a following group refuses its clients' slices as `UNAVAILABLE` until [the parent group has shown](bug-new-core-39.md) that it lacks no decision, or for 3 s. Clients send them again.
Holding them at the home starts no leader's timer. If the parent does not answer in that time, [NEW-CORE-40](bug-new-core-40.md) remains.

**Test.** `MissedDecisionsTest#itLogsNothingOfAnAppThatHasBeenRevoked`, after a pause and after a restart. Both fail without the fix.

**Cost.** A round trip to the parent group after each start or pause, and 3 s while that is down.
