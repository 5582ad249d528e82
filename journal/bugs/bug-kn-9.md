# KN-9: two liars used up two sevenths of a group's partitions for good

**How it showed.** Two members created their shares of partitions, and a quorum deleted them. The group then had no room for 7,142 more, with 35,710 of its 50,000 in use.

**Cause.** Deleted partitions counted towards the group's 50,000.

**Fix.** They no longer do. A group hosts up to 50,000 deleted ones besides, which is all that the founding limits let the members create there. They still count against their owner, so liars cannot do it again unless a quorum lets them.
No node forgets a partition or a vote. A deleted partition has no rows once its checkpoint is certified, and now also lets go of the arrays that held its marks.
Placement still counts deleted partitions, so that they do not gather in one group, but passes over a group that lacks room.

**What is left.** This is a bound, and frees nothing. A group with over 50,000 deleted partitions has the bug again: [NEW-DISKS-12](bug-new-disks-12.md).

**Sibling.** [NEW-DISKS-11](bug-new-disks-11.md), for the partitions' IDs.

**Test.** `DeletedTopicsRoomTest`, which tries the catalog's rule. Once, four replicas in memory hosted 100,000 partitions with half of them deleted, logged a message in the last, and brought a wiped member up to it. No real node was run at that size, nor any recovery.

**Cost.** Heartbeats, reports and recoveries may list 100,001 partitions in place of 50,001. By calculation the largest survey, after two recoveries, is now 12 MB, and the deleted partitions take up to about 150 MB of heap.

**Second reading.** By reading only: heartbeats, status replies, reports and bases all take the new bound, and the largest survey fits a frame of 32 MiB. It is larger than the 8 MiB that may wait for a peer, so it is sent, but votes for that peer are dropped until
part of it has left. The TypeScript verifier has no copy of the rules of placement.

Tests then showed that such a survey was also repeated without end: see [NEW-PROGRESS-20](bug-new-progress-20.md).
