# KB-8: a rebuilt node forgot which keys were retired

**Found by** a model that listed the known bugs from the documents and the code.

**How it showed.** A node whose data folder was lost went back to the epoch of its roster file. Two liars with two leaked retired keys could then have led it onto a fork.

**Cause.** It kept the latest roster only in the data folder.

**Fix.** It also keeps it beside its mark and beside its keys, wherever it may write, and starts from the latest of all.

**Cost and limits.** A new machine that is given an old roster file knows no better. That is assumption 3 of the protocol.

**Test.** `BackToTheEpochOfTheBackupsTest.aNodeThatHasLostItsDataFolderStillKnowsWhichKeysAreRetired`.
