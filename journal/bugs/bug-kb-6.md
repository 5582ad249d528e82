# KB-6: liars disputed or misstated what an earlier recovery kept

**Found by.** A model that listed the known bugs from the documents and the code.

**How it showed.** Two liars and one honest reporter gave different accounts of recovery 1, and `sign` left the choice to the authorities. With no honest account, it took the liars'.

**Cause.** A report stated its last recovery on its bare word.

**Fix.** A report carries that recovery's signatures. `EarlierRecoveries` takes an account if q authority keys in use have signed it, or f + 1 reports give it. If no account is proven so, `sign` refuses, and asks for the signer's own copy of that recovery's folder, as [CORE-804](bug-core-804.md) describes.
A plan that is signed again proves its own earlier recoveries, so old folders give the same plan.

**Cost.** A report after a recovery has a further field, which the previous release cannot read.  The limit of `CoreWallTest` rose by 100 lines.

**An attempt that failed (CORE-801).** The first fix let no retired key count, and so shut thieves out too. A model that tested it and had not written it showed the price on real processes, with no liar.
After one change of an authority key, the plan dropped the only honest account. A stale member then fed the lost branch to two empty nodes, and a subscriber got lost messages unmarked. That is worse.

**A second attempt** let retired keys count where nothing better was shown. Their thieves could then misstate a recovery, since their files look just like those of a lone honest member after changes of keys. That stayed possible under `--without-earlier`, and the thieves' test was weakened for it.

**The last fix** lets no retired key count again. CORE-801 does not return, because a plan that lacks an earlier recovery can no longer be signed. The signer's folder settles it, or else [the supplied logs](bug-core-804.md) do.

**Tests.** `LostBranchTest`: `oneHonestReporterThatRemembersTheFirstRecoverySettlesWhatItKept` and `liarsCannotPassItOffAsWhatTheFirstRecoveryKept`. The second demanded the refusal that was the bug, and now demands it for three liars.
`alsoAfterASignerHasChangedItsKey` is for CORE-801, and `thievesOfRetiredKeysCannotMisstateARecoveryThatNobodyRemembers` for the thieves. That has its first demand back.
The former demanded that the plan take the lone account, and now demands that nobody can sign without it. `andItKeepsWhatTheFirstRecoveryKeptWhateverThievesSay` has thieves beside a supplied log.
