# KB-6: liars disputed or misstated what an earlier recovery kept

**Found by.** A model that listed the known bugs from the documents and the code.

**How it showed.** Two liars and one honest reporter gave different accounts of recovery 1, and `sign` left the choice to the authorities. With no honest account, it took the liars'.

**Cause.** A report stated its last recovery on its bare word.

**Fix.** A report carries that recovery's signatures. `EarlierRecoveries` takes an account if q authority keys in use have signed it, or f + 1 reports give it. Failing that, it takes one that q keys of any epoch have signed.
If no account is proven, the plan does without, as when nobody remembers, and the members that gave one must be named. Their batches are kept all the same. A plan that is signed again proves its own earlier recoveries, so old folders give the same plan.

**Cost.** A report after a recovery has a further field, which the previous release cannot read.  The limit of `CoreWallTest` rose by 100 lines.

**An attempt that failed (CORE-801).** The first fix let no retired key count, and so shut thieves out too. A model that tested it and had not written it showed the price on real processes, with no liar.
After one change of an authority key, the plan dropped the only honest account. A stale member then fed the lost branch to two empty nodes, and a subscriber got lost messages unmarked. That is worse, so retired keys now count where nothing better is shown.

**What remains.** Liars with leaked retired authority keys can misstate or dispute a recovery that no better proof settles. Their folder looks just like that of a lone honest member after changes of keys, which must be believed.

**Limit.** What nobody remembers, or lies beyond the 100,001 bases that a node keeps, is in no plan. Liars can then hold a recovery up, as the [threat model](../../docs/threat-model.md#after-a-loss) says, but not choose what it keeps.

**Tests.** `LostBranchTest`: `oneHonestReporterThatRemembersTheFirstRecoverySettlesWhatItKept` and `liarsCannotPassItOffAsWhatTheFirstRecoveryKept`. The second demanded the refusal that was the bug, and now demands it for three liars.
`alsoAfterASignerHasChangedItsKey` is for CORE-801, and `thievesOfRetiredKeysCannotMisstateARecoveryThatNobodyRemembers` is marked as expected to fail.
