# OPS-1004: the checks passed a data folder that had lost its stamp

**Found by** a model that tested the operator's tools and had not written them.

**How it showed.** `doctor` and `node --check` exited 0, and the node then refused to start.

**Cause.** `Preflight` had its own copy of the rule, and took any folder without a stamp for an empty one.

**Fix.** It asks `FolderStamp`, as a start does.

**Test.** `PreflightTest#aFolderThatAStartWouldRefuseFailsTheCheck`.
