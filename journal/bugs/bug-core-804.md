# CORE-804: a second recovery forgot what the first gave up (open as a halt beyond 100,000 bases)

**Found by.** A model that tested the fixes of recoveries and had not written them. It saw this once on real processes.

**How it showed.** No report remembered recovery 1, and `sign` gave no warning. The wrong answer of [CORE-801](bug-core-801.md) followed.

**Cause.** Only reports carried earlier recoveries. Without recovery 1's bases, a lost batch below the new base looks like an ancestor.

**Fix.** A supply carries its node's last recovery with the signatures, so an honest holder of its batches shows it. The planner lists every recovery that the kept logs descend from and that is not proven, and `sign` refuses while there is one.
The signer's own copy of that recovery's folder, which the guide has every member keep, settles it through `--earlier`.

**What was weighed,** on paper. The plan could give up all that was certified before the unknown recovery, but that loses the true history too. It could infer the bases from the supplied log, but a certificate from before the recovery may
lie above the last such one that is supplied, and a trimmed log shows none. Readers at true positions would then stop with a false `DIVERGED`.

**A second fix.** `--without-earlier` at first signed a plan that simply lacked the unproven recovery, which left the bug to a choice. It now has the planner infer the bases after all, in `Seams`.
The last certificate that a supplied log has before that recovery's views is of a kept batch, so as a base it gives up all that the true one did. If any partition does not show such a place, nobody can sign, with or without the option.

That costs availability, where every disk and every folder has lost the proof. A reader that has stood still since the earlier recovery may get messages again or stop with `DIVERGED`, as was weighed above, since a store keeps one certificate for up to 256 batches. Members may have to report again from empty folders and supply their whole logs.
If three node keys have changed since, the old certificates' views prove nothing, and those logs cannot be kept at all. An inferred account may also differ from the true one, so a third recovery that is shown both needs the second's folder.

**A third fix.** A plan has room for 100,001 bases of earlier recoveries, so that a survey fits a frame. That is sixteen recoveries at 6,000 partitions, and two at 50,000. `--without-earlier` still left the older ones out, so a liar could serve what those had lost.
Now a plan that does not fit lists only the bases that a kept log needs. It drops a partition whose line of bases does not pass through that recovery, and one whose supplied log begins in that recovery's views. A partition that is not listed counts as having started empty, so the plan gives up no less than the true bases did.
If the rest does not fit either, nobody can sign. Plans that fit are the same as before, and no format has changed. This was tested in the planner alone, and not on real processes.

**What remains** is a halt in place of the wrong answer. A group whose retained logs reach back behind that many recoveries can never be recovered again, though no member has lied. To show that logs are trimmed, members must also supply them whole.
To state that the oldest recoveries kept nothing would make true history unreadable while it is retained. A plan could instead carry a Merkle root of the older bases, with a proof for each partition on request. That changes what nodes and clients exchange, and was not built.

**Cost.** A further kind of part in a supply, and `sign` reads each supply twice.

**Tests.** `RecoverCommandTest#noPlanIsSignedWithoutProofOfWhatAnEarlierRecoveryKept`, and in `LostBranchTest`, `aPlanGivesItUpThoughNoReportRemembersTheFirstRecovery` and `aPlanSaysSoIfItsOnlySupplierHidesTheFirstRecovery`.
The second fix has `aPlanThatDoesWithoutAnyProofOfTheFirstRecoveryGivesItUpAllTheSame`, which has the inputs and the demand of the first marked test. `RecoverCommandTest` enacts such a plan on real processes.
The third has `aThirdRecoveryGivesItUpThoughTheSecondHadAllThePartitionsThatAGroupCanHave`, which was marked, and `EarlierRecoveriesTest`. They fail without it. `#aGroupWhoseLogsReachBackBeyondAllOfThemCanBeRecoveredToo` is marked for what remains.
