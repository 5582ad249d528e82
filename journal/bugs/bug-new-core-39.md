# NEW-CORE-39: a following group that could not hear of a longer retention still trimmed under the old one

**How it showed.** The author of the fix for [NEW-CORE-37](bug-new-core-37.md) suspected it, and its reviewer showed it in memory, with no liar. Confirmed messages were trimmed for good if the parent group stayed down for ten minutes,
if the group ran on without hearing its parent, or if the parent was a following group that was itself behind. Nodes of group 0 that were paused during the decision cannot trim, since a trim's quorum overlaps the decision's; but see [NEW-CORE-50](bug-new-core-50.md).

**Cause.** A node doubted its governance log only after its own absence, and only for a time, because the doubt stopped all checkpoints. And a parent's "no more" said nothing of how recent that was, at either end.

**Fix.** [The rules](../../docs/reference/groups.md#trims-wait-for-the-parent) are in `ParentCheck` and `CheckpointSchedule`.

- A node trims only while q parents have returned a recent stamp of its own, and a parent returns one only if it lacks nothing itself. There is no limit to the wait.
- Meanwhile leaders make checkpoints that drop no record, so all else goes on. One that does so for 3 minutes without need is replaced.
- Marks that have long expired are merged. A long outage would otherwise pile up more than a stored summary can hold.

**Tests.** `MissedDecisionsTest#itTrimsNothingHoweverLongItsParentStaysDown`, and `UnheardDecisionsTest`, of which six fail without the fix. The other three are controls: group 0, two silent parents, and a group two steps down.
`LogSummaryTest#marksDoNotPileUpWhileTrimsArePutOff` covers the marks.

**Cost.** While fewer than q nodes of a group above it answer, a group trims nothing, whatever the limit by size. Its disks and its members' shares of them fill, and a full share refuses messages. A partition with a trim outstanding
is not handed back to its preferred leader. A leader that alone cannot hear the parent group loses the partitions in which a trim is due. Each node asks about n more small questions a second.

**Formats.** The question between groups has a second `u64`, and the answer may be empty. Nothing on disk has changed.
