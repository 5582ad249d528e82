# REC-5: after a loss in the governance log, other groups stayed on the lost branch in silence

**How it showed.** Group 0 was recovered from backups, and lost decisions that group 1 had acted on. Group 1 took no later decision and said nothing. Its nodes, rebuilt as the guide said, stayed "catching up" for good.

**Cause.** The recovery ignored the certified copies of the governance log that every other group holds. A follower dropped a range that did not continue its own without a word. And a rebuilt node waited for the heights
that its peers named in a lost topic's partitions.

**Fix.** The loss is avoided. `tally recover supply` on a node of another group writes its copy as `MEMBER.governance`, which the plan and `enact` use like any supplied batches. For group 0 of several, `sign` refuses until f + 1
members have done so, or it is told to do without. It knows of added groups from the reports, each of which says whether its governance log has any, or else from `--charters`. Only those can show a group that was added after every backup.
If decisions are lost all the same, a node logs that a certified batch contradicts its copy, and a rebuilt node does not wait for a lost topic. It also asks only the parent group in its first 3 s, because without that the second rebuilt node took the lost branch from its peers.

**What remains.** After such a loss, which the authorities must now choose, a rebuilt node that cannot reach the parent group in time, or asks a liar, can still fetch the lost batches, and must then be rebuilt again. That group's topics wait until the governance log is as long as it was.
`tally status` does not show the contradiction. One copy for each member is asked for, so a group that alone had the very last decisions can be missed.

**Test.** `OtherGroupsAfterALossOfGovernanceTest`, on real processes. It follows the new guide, where the first reproducer followed the old. `LostRevocationTest#aNodeIsRebuiltOnTheKeptBranchThoughItsPeersHostALostTopic` shows the rebuilding, and the first reproducer passed once on real processes with `--without-other-groups` added.

`RecoverySignKnowsOfAddedGroupsTest` signs without `--charters`.

**Cost.** A report has one byte more. One more step and one more kind of file in a recovery of group 0. Each member stops one node of another group for it. An empty node that cannot reach the parent group waits 3 s.

**Second reading.** A test showed that a change of the roster after such a loss made the other group's kept messages fail to verify: see [NEW-CORE-6](bug-new-core-6.md).

A further reading looked at a report's word that there are other groups. A liar can use it to have `sign` ask for copies that nobody has, and the authorities must then do without them. It does not change the plan.

**Without the fix.** With the plan made to ignore the other group's copies, `OtherGroupsAfterALossOfGovernanceTest` failed: a message to that group's next topic was never acknowledged.
