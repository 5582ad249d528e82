# STORE-214: a block with two half-rotten copies was never written anew

**Found by** the simulator, with the mixed seed 52001111 on b3ef4ba81.

**How it showed.** A node counted the same faults in every round of its scrub, and asked for no repair. Nothing was lost.

**Cause.** One object had the block's start intact, and another its batches. The scrub wants both from one copy. The reads that list damage took each from where it was.

**Fix.** Damage is listed by the test that the scrub and the repair use.

**Cost and limits.** None.

**Test.** `ColdFolderTest.aBlockIsWrittenAnewThoughItsStartAndItsBatchesSurviveInDifferentObjects`.
