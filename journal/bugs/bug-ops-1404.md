# OPS-1404: `report`'s advice for a damaged folder left the group halted

**Found by** a model that tested the operator's tools and had not written them.

**How it showed.** An operator tried a copy without the index, as `report` advises, and put the original back. `enact` made no remark, the node then started as a restored one, and the group lacked its quorum.

**Cause.** Every `report` raised the mark, so the run on the copy made the original an old folder. `enact` did not look at the mark.

**Fix.** A folder that is the latest, and is halted for that very number, repeats its report without raising the mark. Neither it nor its copy can have voted since, and the first start of either makes the other an old one.
`enact` says that it excuses nothing if the mark shows an old folder.

**Test.** `RollbackMarkTest#aReportFromACopyOfTheFolderThatHasReportedLeavesThatOneTheLatest`. The remark of `enact` has none.
