# NEW-CORE-6: after a loss in the governance log, a change of the roster spoils other groups' messages

**How it showed.** In a test, written after reading the fixes of [CON-5](bug-con-5.md) and [REC-5](bug-rec-5.md). A recovery of group 0 lost governance heights that another group's batches name. A key was then changed,
at a height below those. A message that the other group had acknowledged, and still holds, no longer verified under the new roster.

**Cause.** A batch's epoch had to be that of its governance height. The governance log grows back to the heights that group 0's own bases name, but the plan knows nothing of those that other groups' batches name.

**Options.** To hold back changes until the log has grown past the lost heights needs a bound on them, and there is none unless every other group answers. That is a new protocol, lets one group hold up the others,
and misses the heights that only an app's receipt names.

**Fix.** A batch is of the epoch that its header states. Verifiers let that lie below the epoch of its height if the change that ended it was certified in a recovery's views (`SeatHistory.allows`). A conclusive certificate shows
that honest voters found the two equal, and they still demand that of every new batch. All that went by the height now goes by the header: whose a record is, whether its credential counted,
whether a checkpoint is the rekey checkpoint, and whether retired keys may still finish a batch.

**Tests.** `LostRevocationTest#aKeptMessageStillVerifiesIfTheRosterChangesBeforeTheLogHasGrownBack` is the first reproducer, unchanged. The two cases after it show the rekey checkpoint and a batch that was under way, and both failed with
the replica's old rules put back. `AttributionTest` and the vector `names-a-lost-height` give the seat to a newcomer. The case was not run on real processes.

**Cost.** A rule of the receipt's format changed, in the Java and the JavaScript verifier. A partition's stored summary has 8 bytes more. The certificates of a lost branch of the governance log now verify after a change of the roster, as they did before it.

**Second reading.** By reading, a voter still demands that a new batch's epoch be that of its governance height, so no leader can choose one. The catalog's replay and an `EpochProof` disagree on whether a change follows a recovery if it was locked before one and certified after it, but verifiers take their changes only from proofs. A vector showed that the epoch of a header before the certified one went unchecked: see [NEW-CORE-9](bug-new-core-9.md).
