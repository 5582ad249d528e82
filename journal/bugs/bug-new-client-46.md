# NEW-CLIENT-46: after a loss, a publisher waited for a refusal that never came

**How it showed.** A tester of the library found it on real processes. It took a loss, three processes of one named ID, and one member that still ran on its old folder. A slice that followed a lost one got no answer in 40 s, and later messages waited behind it.

**Cause.** A publisher learnt of such a loss only from a quorum's refusals. By reading, the members held a third process's dead slice for that number, and dropped this one in silence.

**Fix.** If a slice has had no answer for 2 s, and a member names a recovery that came after the proof of the numbers before it, the publisher asks a quorum how far its ID has come.
A log that ends at the same number in another session now shows a loss too. The slices then fail with `OUTCOME_UNKNOWN`, and later messages go on.

**Test.** `SilenceAfterALossTest#itFindsOutThatItFollowsALostSlice`, which failed before the fix. The other method is its control.

**Cost.** After a recovery, a publisher whose first slice in a partition is slow asks all members once in 2 to 4 s.
