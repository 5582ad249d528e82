# NEW-OPERATOR-22: the guide gave an old version of the data folder

**How it showed.** A tester of the operator's tools found it while trying an upgrade from e44506e5. The table in "Restarts and upgrades" said 6, and the code said 10.

**Cause and fix.** The table was not changed with the format. It now is, and `DocumentsTest#theGuideGivesTheDataFoldersVersion` compares the two. That test failed before.

**What is not a bug.** The tester also saw that receipts, exports, rosters and connections have changed since that commit and are still of version 1. So a receipt of that commit is called altered, and not old.
Nothing has been released, and version 1 is that of the first release. From then on, each change of a format must raise its number. Another tester checked this, and agreed.

**Cost.** None.
