# OPS-208: the doctor found no problem where there was one

**Found by** a model that tested the operator's tools and had not written them.

**How it showed.** It exited 0 for a node with another's data folder, and in a group without a quorum.

**Cause.** It did not run the checks of a start, and only warned of a node that is cut off.

**Fix.** `Preflight.requireFolders` runs the start's checks of the stamp and both marks, for `doctor` and `node --check`. A lack of a quorum is a problem.

**Cost and limits.** The stamp of a folder in which some node runs is not read. Only `node --check` checks the heap, since the doctor does not run with the node's.

**Test.** `PreflightTest.aFolderThatAStartWouldRefuseFailsTheCheck` and `DoctorTest.soIsOneWithoutAQuorum`.
