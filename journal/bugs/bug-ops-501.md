# `tally status` says that a node with a hung disk votes (OPS-501)

A model that tested the operator's tools and had not written them found this. The fix of NEW-STATUS-1 brought it in.

**The promise.** The guide to deploying says that members can restart one at a time with no failed publish, if each waits until `tally status` exits 0 and shows that all vote.

**How it showed.** Four members ran under a load of up to 5 MB/s. Every `fsync` and `fdatasync` of one node was then held up, with `strace`. That node stepped down.
18 s after the disk had hung, `tally status` exited 0, showed `yes` under `VOTES` for all four, and said "It votes" and "4 of 4 members can vote".
Another member stopped, as the guide then allows, and the next publish failed. `/ready` was right, and said that the group had no member to spare.

**The control.** With the disk left alone, the publish succeeds. With the same fault, commit e5fc271fd shows `NO` from the moment at which the node steps down.

**The cause.** `Peers.hasSteppedDown` holds for every node that `Shortage` keeps away and that still counts as caught up, and `GroupHealth.votes` and `PeerGauges.voters` count such a node as a voter.
But a node also steps down when its unsynced bytes pile up because no flush ends, and a vote leaves only after its flush.

**An older sibling.** Without load, a node whose disk hangs does not step down. Both releases then show it as `current` and `yes` for over 70 s, although its own `/ready` says that a write has waited that long.
With two such nodes of four, `tally status` says `HALTED`, but also "4 of 4 members can vote", and names neither.

**Fix.** A node that has stepped down says that it votes only while its disk takes batches and no quorum misses it. `tally status` then shows `SLOWLY`, and never the `yes` that lets the next member stop.
Nor does any node count as voting once a sync has waited 5 s, and `tally status` names it. The nodes already reported that wait.

That left the idle node, which has no sync that waits. `DiskProbe` now writes and syncs a byte every second, on a thread of its own, and its wait counts like a flush's. A probe that fails counts as waiting too, unless the disk is full.
The node tells its peers in its heartbeats, so their `/ready` no longer takes it for a member to spare. `tally status` waits to see what becomes of a sync that is a second old.

`tally status --summary` had a like fault. It counted a node as well while that was not ready for want of its object store. It now names it.

**Cost.** One small sync a second. A disk that hung under two seconds ago is not noticed yet.

**Tests.** `HungDiskTest`, `MaintenanceTextTest#oneThatIsNotReadyForWantOfItsStoreIsNamed`, `LeaderHealthTest#butNotOfOneWhoseDiskStillTakesNothing` and `GroupHealthTest#aNodeWhoseSyncHangsDoesNotVoteThoughItIsCurrent`.
