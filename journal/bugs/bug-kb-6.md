# KB-6: liars disputed or misstated what an earlier recovery kept

**Found by.** A model that listed the known bugs from the documents and the code.

**How it showed.** Two liars and one honest reporter gave different accounts of recovery 1, and `sign` left the choice to the authorities. With no honest account, it took the liars'.

**Cause.** A report stated its last recovery on its bare word.

**Fix.** A report carries that recovery's signatures. `EarlierRecoveries` takes an account only if q authority keys in use have signed it, or f + 1 reports give it. Fewer keys would let in the plans of [KB-7](bug-kb-7.md).
If no account is proven, the plan does without, as when nobody remembers, and the members that gave one must be named. Their batches are kept all the same. A plan that is signed again proves its own earlier recoveries, so old folders give the same plan.

**Cost.** A report after a recovery has a further field, which the previous release cannot read. A lone honest account whose signatures have lapsed is no longer taken until that recovery is signed again. The limit of `CoreWallTest` rose by 100 lines.

**Limit.** What nobody remembers, or lies beyond the 100,001 bases that a node keeps, is in no plan. Liars can then hold a recovery up, as the [threat model](../../docs/threat-model.md#after-a-loss) says, but not choose what it keeps.

**Tests.** `LostBranchTest`: `oneHonestReporterThatRemembersTheFirstRecoverySettlesWhatItKept` and `liarsCannotPassItOffAsWhatTheFirstRecoveryKept`. The second demanded the refusal that was the bug, and now demands it for three liars.
