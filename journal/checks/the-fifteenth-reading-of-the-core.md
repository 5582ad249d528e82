# The fifteenth reading of the core

This reading covered the changes to `core`, `rules`, `durable`, `inspect` and `recovery` since 21e9db1e4, and the path by which a running node moves its log's start up to a peer's trim point.
It assumed two lying members with their retired keys. It was made by a model that had written none of that, except for the report of badly signed COMMITs.

## Finds

| What went wrong | It took | Fixed by |
|---|---|---|
| A liar could answer a repair with a trim point of a lost branch. The node then dropped its copy of batches that had not expired, and could vote to repeat that trim. | A restored folder with cold history that took no part in a recovery, and a lost branch that had trimmed further than this node's store. | 672df06ff. The start now never passes the trim point that the node itself has sealed. |
| A restored folder that reported while its object store was down, and supplied nothing, was not brought up to that store when it enacted the plan. | An outage during a recovery. | 690be1ab7 |

## What was tried

All of this was by reading alone.

| Attack or accident | Why it fails |
|---|---|
| Forge a trim point with retired keys | The inspector demands an anchor, and `Core.honours` is asked before a repair as it is before catching up. |
| Offer a trim point of another chain | The node's own next batch must follow it. |
| Let the head move between that check and the trim | Certified batches never change, and `Chain.trimTo` looks at the heights again. |
| Anchor an old certificate in a checkpoint that a recovery has lost | Only a checkpoint among the log's own batches is used, and the path must lead to its root. |
| Start a view below a replica's lock with a retired key's view change | `Core.onNewView` refuses it. A later view needs no such key. |
| Overrun a follower with checkpoints, which now have a window of their own | A follower's limits for each proposer still count both kinds. |
| Have an honest peer blamed for an unchecked counter | The check accepts any key that the seat has had, and the roster is stored before it is used. A counter that the seat's former holder forged costs one rejection at a start, where a hundred are tolerated. The simulator fails on any rejection of an honest member. |

The same model checked the change to `RetentionAudit`. A repeated trim may drop no more records than before, and its other conditions are stricter.

**Not covered:** `GovernanceCopy`, the heuristics in `health`, the clients and the gateway.
