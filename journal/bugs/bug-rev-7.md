# REV-7: the simulator excused or undid damage to cold history

**Found by** a model that reviewed the tests and had not written them.

**How it showed.** A node with cold history that had ever lost a disk could report any damage. And the rot in its store was undone before every recovery.

**Cause.** Both had been added after seeds failed, and reached further than their reasons.

**Fix.** Damage is excused only below a certified trim point. Rot stays through every disaster that leaves more than f sound members, one of which must hold each batch.

**Cost and limits.** After a worse disaster, rot is still undone with the loss of a disk, since it could hit the last copy. Only single tests have that case, such as `BackToTheEpochOfTheBackupsTest#storesWithGapsBridgeEachOther`.

**Test.** The simulator, with `--cold` and recoveries.
