# NEW-OPERATOR-41: the guide had restored nodes started before they reported, and `sign` missed the loss that followed

**How it showed.** A tester of the operator's tools found it on real processes. All members restored their backups and, as the guide said, started their nodes before reporting. Publishing resumed, and an acknowledged offset went to another message.
In a later recovery `sign` showed no loss, though the lost message's receipt was in its folder.

**Cause.** A node learns of its rollback only from a peer that remembers more, and the guide did not say so. The planner took every receipt that does not outrank the base for one of an ancestor.

**Fix.** The guide now has restored and empty folders report, which halts them, before their first start, unless f + 1 members still run on their own disks.
The planner compares each receipt with all the certified headers that it has of the base's recovery: the heads, the last of each supply, and the other receipts. A rival of its batch or of its parent is a loss, and `sign` prints it as one.

**Test.** `ReceiptOfARolledBackLogTest`. Three of its cases fail without the fix, and two check that no loss is made up.

**Cost and limits.** The nodes still cannot see a rollback that nobody remembers, as the threat model says. `sign` works offline, without the log, so it cannot judge a receipt further below the base unless another receipt contradicts it. The guide says how to check those.

## The fix at the root

The words of the guide were no fix, since a service manager starts nodes by itself. A node now keeps a count in its data folder and in a mark outside it (`RollbackMark`), and raises both at its start, every 2 s and at its stop.
A folder whose count is below the mark's starts with amnesia. `report` settles that, and `enact` does not, so a recovery excuses only a restore from before its report.

The hard case is a missing mark. A new machine with a backup has none, and neither has a container that keeps only its data folder.

| Option | Verdict |
|---|---|
| A missing mark means a restore | Every restart of all containers would halt the exchange. |
| A missing mark means nothing | It misses the likeliest disaster, in which all members restore onto new machines. |
| Compare an inode number | ext4 gives a deleted file's number to the next, so a restore can keep it, and some shared file systems change it at each mount. |
| Compare a time of change | Kubernetes changes the owner of a volume's files at each mount. |
| Compare the date of birth of the stamp, a file that never changes | Chosen. A copy has a new one. Where the file system keeps none, Java gives the time of modification, which errs towards going on. |

A folder that is copied together with its mark goes on, because users copy whole `tally dev` folders and move healthy disks. So a snapshot of a whole machine is still unseen.
The files are rewritten in place, since a rename would force a commit of the file system's journal, which the node's own syncs wait for. That cost was not measured.

**Tests.** `RollbackMarkTest`, and `HaltedGroupTest` on real processes.

## Receipts further below the base

A model that listed the known bugs pointed out that `sign` still passed over those in silence. It now names each. `supply` adds the certified header that its log holds at each receipt's height, and a rival proves the loss by itself.
A matching header proves nothing, since a liar can copy it from the receipt. So it takes the signed file of the signer's own node, or those of f + 1 members.

**Test.** `ReceiptsInARecoveryTest.oneFarBelowTheEndOfItsLogIsNamedUntilTheMembersHaveShownThatHeight`.
