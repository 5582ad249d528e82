# NEW-OPERATOR-47: two remedies of the guide had `enact` import a lost branch

**How it showed.** A tester followed the new remedies of [NEW-OPERATOR-45](bug-new-operator-45.md) and [NEW-OPERATOR-46](bug-new-operator-46.md) on real processes, with no liar.
The plan was right, and `sign` and `enact` succeeded. But all nodes then abstained in that partition, and served the lost branch without the acknowledged messages of the kept one.

**Cause.** No report knew what the earlier recovery had kept, so nothing told `enact` that a supplied batch below the base was lost. It took the lost branch from the first file that had it. Both remedies left such a file in the folder.

**Fix.** [The guide](../../docs/guides/recovery.md#if-sign-refuses) has the members on the lost branch enact the earlier recovery before they report. If its folder is gone, their supplies are taken out.

**Test.** None, since only words changed. The tester ran each way once in the case of NEW-OPERATOR-46, and both kept every message.

**Limits.** `enact` itself still does not notice, so a liar's supply can do the same if no reporter remembers the earlier recovery. It would have to check that what it imports leads to the base, which was not built.
