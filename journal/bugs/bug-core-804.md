# CORE-804: a second recovery forgot what the first gave up

**Found by.** A model that tested the fixes of recoveries and had not written them. It saw this once on real processes.

**How it showed.** No report remembered recovery 1, and `sign` gave no warning. The wrong answer of [CORE-801](bug-core-801.md) followed.

**Cause.** Only reports carried earlier recoveries. Without recovery 1's bases, a lost batch below the new base looks like an ancestor.

**Fix.** A supply carries its node's last recovery with the signatures, so an honest holder of its batches shows it. The planner lists every recovery that the kept logs descend from and that is not proven, and `sign` refuses while there is one.
The signer's own copy of that recovery's folder, which the guide has every member keep, settles it through `--earlier`.

**What was weighed,** on paper. The plan could give up all that was certified before the unknown recovery, but that loses the true history too. It could infer the bases from the supplied log, but a certificate from before the recovery may
lie above the last such one that is supplied, and a trimmed log shows none. Readers at true positions would then stop with a false `DIVERGED`.

**Limit.** If every disk and every member's folder has lost the proof, the bases no longer exist anywhere. `--without-earlier` then lets five authorities each choose the log over that risk, as `--without` lets them choose a loss.
They must do the same once the earlier recoveries together exceed the 100,001 bases that a plan has room for, which used to pass in silence.

**Cost.** A further kind of part in a supply, and `sign` reads each supply twice.

**Tests.** `RecoverCommandTest#noPlanIsSignedWithoutProofOfWhatAnEarlierRecoveryKept`, and in `LostBranchTest`, `aPlanGivesItUpThoughNoReportRemembersTheFirstRecovery` and `aPlanSaysSoIfItsOnlySupplierHidesTheFirstRecovery`.
