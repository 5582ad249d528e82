# NEW-DISKS-23: `sign` gave up a topic before it had asked for the other groups' copies of its creation

**How it showed.** The second reading of the fix of [NEW-DISKS-21](bug-new-disks-21.md) found it. It showed on real processes, with reports edited so that one member held a topic and none the governance log.
`sign` told that member to report from an empty folder, though the other groups had not yet supplied their copies of the governance log, which may save the topic (P1).

**Cause.** Strayed members were named before those copies were asked for.

**Fix.** They are named last. `sign` refuses in the same cases as before.

**Test.** `RecoverySignKnowsOfAddedGroupsTest#andDoesSoBeforeItGivesUpATopic`, which failed before the fix.

**Cost.** None.
