# NEW-DISKS-101: the vote for level 3 started the ages of some topics anew

**Found by** a model that read the fix of [KB-9](bug-kb-9.md) and had not written it.

**How it showed.** In a topic with a limit by size and a least age, but no limit by age, the least age began again at the vote. And an idle topic that was kept for ever, and was shortened long after the vote, began to age only then. Both kept records too long, which can fill a share.

**Cause.** A partition's first checkpoint of level 3 takes back the stride for which a leap could count at level 2, and states no watched time. Without a limit by age that stride is endless.

**Fix.** Up to a least age, level 2 aged marks in that one's strides, so only such a stride is taken from that part of their age. Without a least age, all that level 2 counted is still taken back, but the time that the voters have watched since the last checkpoint counts.

**Test.** `AgesAtTheUpgradeTest`.
