# NEW-DISKS-41: a full node that has missed much frees a partition only when all that it holds there has expired

It is open. Nothing is lost, and the node counts as one of the failed members meanwhile. More space, or a start on an empty folder, mends it at once.

**How it showed.** It is what the fix of [NEW-DISKS-40](bug-new-disks-40.md) leaves, and the developer of that fix showed it in the simulator.

**Cause.** A node under its reserve sees only the next range of each partition, which is about 1 MiB. If the others have logged more than that before the checkpoint that trims, or if that checkpoint frees less than twice the range, the node does not take it.
It then waits until the others' trim point has passed its own head, which is one whole retention after its disk filled.

**What is left to try.** The node could trim by a peer's certified checkpoint that lies beyond its own head. The store and the log's summary would then have a trim point that no batch of theirs proves, and a recovery could lose its proof. That was not built.

**Test.** `FullDisksTest#orOnceMostOfItHas`, marked as expected to fail.
