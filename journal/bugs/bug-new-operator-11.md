# NEW-OPERATOR-11: the makers of a fork could have an audit read nothing, and report no problem

**How it showed.** A developer found it in a second reading of the fix of [NEW-CLIENT-29](bug-new-client-29.md), and then in a test. Three of seven members had forked a log, and stated a made-up recovery
that left every height in doubt. The audit of the live members found no problem.

**Cause.** The audit believed what f + 1 members said was kept. A head that is in doubt neither counted towards the log's end nor was reported, so the end was height 0. But an audit is there for the case of more than f liars.

**Fix.** An audit believes a recovery only from a quorum. An export still believes f + 1 members, as a subscriber does.

**Test.** `AuditorTest#alsoIfItsMakersSayThatARecoveryHasLeftBothBranchesInDoubt`, which failed before the fix.

**Cost.** While fewer than a quorum state a recovery, an audit reports a lost branch as a height that is certified twice, or as members that are short.
