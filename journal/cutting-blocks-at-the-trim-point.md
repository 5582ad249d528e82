# Cutting blocks at the trim point

**The problem.** The simulator's bound on disk space failed (seed 222 on 3ffaf73): a member kept 631,808 bytes where 74,178 would do.
It had fetched heights 37-46 under one certificate, so they were one block. The trim point stopped at 42, and the store freed only whole blocks.

**Options.**

- Widen the bound. This was done and reverted: the source of a range chooses where it ends, so a liar would choose the waste.
- Cut when archiving. Not tried: the trim point usually enters a block later.
- Cut when reclaiming. Chosen. The certificate covers the suffix, and the suffix's start is the state that `logStart` already
  works out. History files keep their format. The index's inventory gains each block's number of batches, so that the reclaimer
  can tell without a read which blocks hold a trim point.

**Checks.** The same seed on the same commit passes with only this change, and seeds 1-1,000 pass on the newer one. Three of
`LongRangeTest`'s five tests fail without it. A planted bug, a suffix that keeps the old sequence numbers, failed four of them and three of `CrashTest`'s four.

**Limits.** A damaged block is not cut, so it stays whole beside its repaired copy until the trim point passes its end.
The cost of the reclaimer's extra reads under load has not been measured.
