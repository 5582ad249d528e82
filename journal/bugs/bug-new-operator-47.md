# NEW-OPERATOR-47: two remedies of the guide had `enact` import a lost branch

**How it showed.** A tester followed the new remedies of [NEW-OPERATOR-45](bug-new-operator-45.md) and [NEW-OPERATOR-46](bug-new-operator-46.md) on real processes, with no liar.
The plan was right, and `sign` and `enact` succeeded. But all nodes then abstained in that partition, and served the lost branch without the acknowledged messages of the kept one.

**Cause.** No report knew what the earlier recovery had kept, so nothing told `enact` that a supplied batch below the base was lost. It took the lost branch from the first file that had it. Both remedies left such a file in the folder.

**Fix.** [The guide](../../docs/reference/recovery.md#if-sign-refuses) has the members on the lost branch enact the earlier recovery before they report. If its folder is gone, their supplies are taken out.

**Test.** None, since only words changed. The tester ran each way once in the case of NEW-OPERATOR-46, and both kept every message.

**Limits.** `enact` itself still does not notice, so a liar's supply can do the same if no reporter remembers the earlier recovery. It would have to check that what it imports leads to the base, which was not built.

## The fix at the root

`enact` now reads the files twice. The first pass (`BaseAncestors`) follows hashes back from each base, through locks and supplied ranges, and the second stores only ranges that it reached.
It keeps one hash for each range. One chain for each file would need less, but the planner passes over ranges that continue nothing, so a liar could then interleave its file and have a base chosen that no honest node imports.
The test is `LostBranchTest#enactingImportsOnlyWhatLeadsToTheBase`.

Saving each plan's bases beside the authority's key was weighed and not built. All authorities must work out the same plan from the same files, and the earlier recovery's folder already serves for that.
