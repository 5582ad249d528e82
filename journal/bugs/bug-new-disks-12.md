# NEW-DISKS-12: once a group has over 50,000 deleted partitions, the liars' take room for good

**This is open.** It is what is left of [KN-9](bug-kn-9.md).

**How it shows.** A quorum lets an honest member create and delete 50,000 partitions. Two liars' 14,284 are deleted too, and the group then has room for 35,716.

**Why it stays.** Surveys and recoveries list every partition that a group hosts, so their number needs a bound. To host a partition no longer, a replica, its store and the recovery's planner would all have to forget it,
at a point in the governance log that a recovery can lose. A mistake there lets a node vote twice, which is worse than this bug, so it was weighed and not built. A new group adds room.

**Weighed again, and still not built.** A higher bound would pass the test, and only move the edge. To forget a partition once its deletion is certified is unsafe where another group hosts it:
a recovery of group 0 can lose the deletion, and that group, which has had no recovery, would then take the partition up empty in views in which it has voted. A liar with the old certificates would have a fork.
So forgetting needs a mark that no recovery can lose, and there is none.

**Test.** `DeletedTopicsRoomTest#andOnceAQuorumHasLetThemDeleteAWholeGroupsWorth`, which is marked as a known bug.
