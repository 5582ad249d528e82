# The fourteenth reading of the core

This reading covered four things that changed after 73fd85e24: cold history, writing ahead in the journal, COMMITs without a signature check, and the growth of topics. It was made by a model that had written none of them.

## Finds

Each has a test that was seen to fail before its fix. In both, new code had removed a reason that older code relied on.

| What went wrong | It took |
|---|---|
| [A node lost batches, returned a wrong one, and spoilt its state files.](../bugs/an-open-block-outlived-a-jump.md) | A jump to a resume point during an archive pass. |
| [A retired key's COMMIT passed for its successor's.](../bugs/a-set-aside-commit-changed-hands.md) | A replica that was stalled across a change of keys. |

## What was tried

All of this was by reading alone.

| Attack or accident | Why it fails |
|---|---|
| Have an old resend logged again after a resume point | The checkpoint proves the table of sequence numbers, and no vote depends on a search of history. |
| Release a batch for a segment of a lost branch | The segment must end in the node's own log, and each block must be kept by the recoveries since. |
| Lengthen a retention, or raise `keepSeconds` | Only a certified trim point deletes a segment. Where a topic no longer goes cold, the disk's scrub reads through the store. |
| Run two nodes of one seat on one folder | They can spoil each other's objects, but the read-back or the scrub finds that like any other damage. |
| Cut the power after writing ahead | Those bytes have no header, and share no block with a synced frame. A frame that is given up makes the writer forget its bundles. |
| Get an honest node to pass on a badly signed COMMIT as evidence | `Evidence.between` verifies each culprit's votes. |
| Hide a counter behind a badly signed one | The unchecked one is kept beside the checked one. |
| Move a counter of level 1 out of its range | A key that came in at level 1 keeps its epoch as its number. |
| Give a grown partition's ID out twice across a recovery | A growth enters its topic only once it is placed, and one that is not placed moves to the recovery's range. |

## Leads that were not run

- After a jump to a resume point, `nextOnDisk` still counts the blocks from before it, which can no longer be read. If the store has lost those heights too, the uploader steps over them one at a time.
- If the store fails just after a partition's last segment has been deleted, its resume point stays. It holds no message.
- The store's random scripts have no resume points, which is why `CrashTest` missed the first find.

**Not covered:** the S3 client, how clients follow a growth, and the gateway.
