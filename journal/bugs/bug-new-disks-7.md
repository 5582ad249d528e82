# NEW-DISKS-7: a node that had lost its state served a lost branch from its own old files

**How it showed.** In the store's rig, a node lost its state file and journal, and kept its history files. The log then grew again on another branch, as it does when a recovery gives up what its holders forgot.
The store served the old batches in place of the new, and the scrub called them sound. Readers check the chain, so they would have been unable to read those heights from that node.

**Cause.** Blocks beyond the head were only hidden until the head had passed them, on the assumption that it would do so with the same batches.

**Fix.** A start that has lost data sets aside each history file with a block beyond a partition's head, after it has copied the file's other blocks. It does so while the marker of the loss exists, so a crash repeats it. Nothing is deleted.

**Test.** `RepairOfAnotherBranchTest#norDoesALostBranchComeBackFromTheNodesOwnFiles`, with and without a rebuild of the index. No recovery of a whole group was run with it.

**Cost.** Such a start looks at the summary of every file. What it sets aside no longer expires, so the operator must delete it, as the node's note says. With every state file lost, that is all of the history.
On a full disk it did not work at first: see [NEW-DISKS-10](bug-new-disks-10.md).

**Second reading.** By reading only, a kept block survives also if both of its copies lie in files that are set aside. Nothing was found.
A later test cut the power at every step of such a start, with another partition's block in the same file. That held, except on a full disk.
