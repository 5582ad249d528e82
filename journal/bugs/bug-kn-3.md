# KN-3: in a following group, a node that had lost its disk voted twice

**How it showed.** With two liars and two disks lost in turn, each noticed and rejoined before the next, an honest node signed two PREPAREs for one view and height. They are evidence that names it.
groups.md admitted this.

**Cause.** A node spoke in a new partition once q − 1 peers had announced its placement, however long ago. One of them had meanwhile lost its disk, and rejoined without the placement, which nobody
else had at that time. When the node then lost its own disk, that peer, the liars and two uninformed members told it that it lacked nothing.

**Fix.** A height is shared only once a quorum has had it on disk *at one moment* (`SharedHeight`). Heartbeats say which of the receiver's heartbeats they follow, so a peer that announced a height before one of those, and answers it in the same
start, had the height when that was sent. From that moment on each later loss is made good by the others: [groups.md](../../docs/reference/groups.md#the-rules-in-a-following-group) has the proof.

Two other ways were rejected. Dropping a peer's height when it restarts does nothing if the node does not hear of the restart, as in this case. Asking the parent group would keep a group from rejoining its nodes while another group is down.

**Sibling.** A wiped node compared its peers' heights with what it had in memory, but announced what it had synced. For a moment it could say that it remembered its votes, and understate its height. It now compares the synced height.

**Tests.** `TwoLostDisksInAFollowingGroupTest` and `SharedHeightTest`. The planted bug `stale-announcements-make-a-quorum` is the old rule.
As first written, that test demanded that the victim cast its first vote on the word of the peer whose link had failed. That vote is the one which the fix withholds. So the case with the earlier loss
no longer demands it, and in the control a quorum has the topic before the link fails. Both still demand exactly one PREPARE in the end, and with the old rule the test finds two.

**Cost.** A heartbeat has 8 bytes more. In a following group a node speaks up to two heartbeats (200 ms) later in a new topic and after its start, and its batches name a new governance height that much later. Group 0 is not affected.

**Second reading.** The changed reproducer was compared with the first. Its last assertion is the same, the control still demands the first vote, and the vote that it no longer demands is the one that was unsafe. The proof took for granted that
every loss of a height is noticed and made good. Tests found two that were not: [NEW-CORE-1](bug-new-core-1.md) and [NEW-CORE-2](bug-new-core-2.md).
