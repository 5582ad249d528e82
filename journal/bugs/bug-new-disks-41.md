# NEW-DISKS-41: a full node that has missed much frees a partition only when all that it holds there has expired

**How it showed.** It is what the fix of [NEW-DISKS-40](bug-new-disks-40.md) leaves, and the developer of that fix showed it in the simulator.

**Cause.** A node under its reserve sees only the next range of each partition, which is about 1 MiB. If the others have logged more than that before the checkpoint that trims, or if that checkpoint frees less than twice the range, the node does not take it.
It then waits until the others' trim point has passed its own head, which is one whole retention after its disk filled.

**Fix.** Under its reserve, a node asks one peer after another for the range after each of its own trim points. A peer that has trimmed further answers with its certified trim point. If the node's log passes through that, and no recovery
has given it up, the node is left as if it had jumped there and fetched the rest. Restored folders already did that, so the store needed no new state.

**Cost.** A full node fetches up to a range at each look, also while nothing has expired.

**Test.** `FullDisksTest#orOnceMostOfItHas`.
