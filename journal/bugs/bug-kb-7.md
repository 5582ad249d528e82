# KB-7: liars with retired authority keys completed a plan that was never enacted

**Found by.** A model that listed the known bugs from the documents and the code.

**How it showed.** One honest authority had signed a plan that was dropped. Two liars and two leaked retired keys made that five signatures, three of them by keys in use. An empty node followed it. If it had the true plan's number, the node or a new client never took the true one.

**Cause.** More than f keys in use show that a plan is a true one, but not that it is the only one of its number, or that it was enacted.

**Fix.** `RecoveryWitnesses` decides for nodes, clients and audits alike. With q keys in use a plan has no rival, and one member's showing is enough, as before. With fewer, f + 1 members must show the same bases as their own, under their present node keys. One of them is honest, and by induction follows only a plan that q keys in use had signed.
The count comes on top of the signatures, so it lets in nothing that was refused before. [KB-19](bug-kb-19.md) has the case of f keys or fewer.

**Not chosen.** A proof that the governance log has listed the plan. Thieves of retired keys can have a plan listed too, and an empty node of group 0 needs the recovery before it can take that part of the log.

**Cost.** From a signer's change of key until it signs again, a client fetches the proof from three members in place of one. One that reaches fewer reads on, marked as possibly stale, without knowing what was kept.

**Tests.** `SignedRecoveryTest`: `anEmptyNodeFollowsNoPlanThatLiarsHaveCompletedWithRetiredKeys` and `norDoesSuchAPlanKeepItFromTheOneThatWasEnacted`. `ReadingAfterALossTest#aRivalPlanThatRetiredKeysCompleteDoesNotTakeTheEnactedOnesPlace`.
`ifSomeOfTheKeysAreRetiredANodeFirstMakesSureOfItsRoster` demanded the bug, and now has three members show the plan.
