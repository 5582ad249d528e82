# NEW-CORE-31: a node that had jumped on the word of a lost checkpoint trimmed nothing more

**How it showed.** The [sixth reading of the core](../checks/the-sixth-reading-of-the-core.md) found it, in a test of the store written after reading the rules for jumps. A node took a partition up at a trim point whose checkpoint a recovery had lost. The new log then had checkpoints of its own, which trimmed further.
The store went on giving the lost one as its latest, and kept its trim point, for as long as the new log was the shorter. By reading, it thus kept expired records, had no anchor for old batches, and proved its trim point with a certificate that readers refuse.
It takes a recovery that lost a checkpoint, and a liar that has kept it or a node that was catching up at the time. It is the store's sibling of [NEW-CORE-16](bug-new-core-16.md), and also follows a trim by age.

**Cause.** After a jump the store passes over every checkpoint below the height of the peer's, as one that it knows to be outdated.

**Fix.** It does so only if that checkpoint's time is not later, too. Times never fall along a chain, so nothing changes without a recovery.

**What remains.** By reading, the lost checkpoint stays the latest until one of the new log trims as far. Nothing else proves that trim point.

**Tests.** `LostProofOfAJumpTest` and `LostTrimProofTest#theNewLogsCheckpointTakesItsPlaceThoughItIsLower`, which failed before the fix.

**Cost.** None.
