# REV-7: the simulator excused or undid damage to cold history

**Found by** a model that reviewed the tests and had not written them.

**How it showed.** A node with cold history that had ever lost a disk could report any damage. And the rot in its store was undone before every recovery.

**Cause.** Both had been added after seeds failed, and reached further than their reasons.

**Fix.** Damage is excused only below a certified trim point. Rot stays in every run whose recoveries may lose nothing.

**Cost and limits.** In runs that may lose every disk, rot is still undone with the loss, since it could hit the last copy.

**Test.** The simulator, with `--cold` and recoveries.
