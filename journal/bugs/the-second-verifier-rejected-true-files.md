# The second verifier called most true exports and anchored receipts invalid

**Found by** a model that tried the product as a bank's platform team would, and had not written it.

**How it showed.** The JavaScript verifier, the console and the saved page said "a checkpoint's recovery is out of range" of 18 of 19 exports and of both anchored receipts. `tally verify` accepted them all.

**Cause.** Level 3 gave a topic's checkpoints their watched time, and only the Java reader learned it. Three nets had the same hole. The vectors and the 100,000 forged inputs were made by test code, which left the field out. The only real files that the second verifier saw were a few seconds old, and so had no checkpoint.

**Fix.** `readCheckpoint` reads the field. The kind is that a second implementation was tested only on what tests make, so each net was widened:

| Net | Now |
|---|---|
| `FreshProofsTest` | Real nodes write receipts, small and opened ones, an anchored one and exports, across two changes of keys. Both verifiers must agree on each under two rosters, and both built pages must call each valid. The test asserts that the anchor has a watched time, and that an export has checkpoints. |
| The vectors | Their checkpoints state a watched time. |
| The forged inputs | Half of the checkpoints have the field, with values at its limits. Headers now have every level, where all had level 1. |
| `LevelThreeSamplesTest` | Both verifiers read such files that 073fec630 wrote. |

A minute's wait would also have brought a checkpoint. A change of keys brings one at once, so the test takes about 20 s.
