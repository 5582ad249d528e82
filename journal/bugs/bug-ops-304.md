# OPS-304: a node whose ports the roster has changed stays on the old ones, and says that it is ready

- **What happens.** After `tally propose node` with the same keys and new ports, the node logs the new epoch and keeps its old ports. No client can reach it. `/ready` gives 200 on all nodes, `roster status` calls the change complete and exits 0 beside "no answer", and `doctor` only warns. When another member then stopped, as `/ready` allows, `tally subscribe --group` failed for want of a quorum. That last step was run once. This was a lead of operator.md.
- **It takes** the row "A node moves" of deploy.md, on a running node. The guide asks for no restart there.
- **Promises.** O25, O10 and G13.
- **Cause.** The addresses are read only with the configuration (`NodeConfig.java:149`), and the node starts again only for new keys. `RosterStore.keep` decided that. `RosterProgress.awaitedNodes` awaits single nodes only in groups with new keys.
- **Runs.** The exploring run and the script both showed it on e5fc271fd. The control, a restart by hand, passed.

**Who found it.** A model that tested the operator's tools and had not written them.

**Fix.** `SeatHistory.lastChangeOfNode` says when the roster last changed a node's entry. A node starts again if that is later than the roster it started with, and `roster status` awaits every node whose entry has changed.

**Test.** `MovedNodeTest` does on real processes what the script did.
