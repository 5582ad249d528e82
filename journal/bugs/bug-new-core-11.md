# NEW-CORE-11: with a forged lower view, a lost batch passed for an ancestor of the base

**How it showed.** In a test, written for a suspicion of the third reading. Recovery 2 kept an old backup, and gave up all that was written after recovery 1. With three leaked keys, liars certified a lost batch again in view 0, and
anchored it in a lost checkpoint. An honest node certified it, in place of the kept batch at that height.

**Cause.** A certificate below the base counts as an ancestor's if its view is not later. An anchor does not prove that view, and nobody asked whether the anchor was itself given up.

**Fix.** Replicas, `enact`, the repair of a damaged history and the library judge the anchor's certificate as they do the batch's own (`QuorumProof.anchorLeaf`). If the anchor is kept, so is all its history.

**Siblings.** A wiped node that did not know a recovery yet took a batch from after it, under a view from before it. By reading, it would then have held its head for a lost one, for good. It now takes nothing that is anchored in a recovery
which it does not know. A subscriber could be misled in the same way, into a false `DIVERGED` or out of a true one. It now goes by the anchor's recovery where a certificate rests on one.

**Tests.** `ForgedViewsTest#aLostBatchDoesNotPassForAnAncestorOfTheBase` and `#aWipedNodeTakesNothingThatIsAnchoredInARecoveryWhichItDoesNotKnow`. Both failed before the fix. `ReadUnderAForgedViewTest` has the subscriber, and the planted bug `reader-believes-an-anchored-view` is its old rule.

**Cost.** The library checks the retired keys' votes in an anchored certificate twice. No format changed.

**Second reading.** The library's part was read. `GovernanceLog` still believed an anchor that its certificate does not rest on: [NEW-CLIENT-21](bug-new-client-21.md).
A test also found that a subscriber misdated a trim point: [NEW-CORE-25](bug-new-core-25.md). By reading, before the first recovery the new checks refuse only a made-up anchor, and so only a liar's range.
