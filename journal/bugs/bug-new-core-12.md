# NEW-CORE-12: a forged higher view had an honest member prepare a rival of a committed batch

**How it showed.** In a test, written after reading the fix of [NEW-CORE-7](bug-new-core-7.md). A member was cut off during three changes of keys. With the leaked keys, a liar showed it the log's first batch in the present view, and then
proposed a rival of the second. The member prepared it. By reading, that vote, the liars' and two leaked keys make a lock that a recovery's plan would rank above an honest backup of the true log.

**Cause.** A replica starts a view from any proof that was made in it, since such a leaf is not below the view's base. A certificate that rests on an anchor need not have been made in the view that it names.

**Fix.** A replica that takes an anchored certificate of its present view prepares nothing there up to the anchor's height (`Partition.abstainUpTo`). It journals that like a vote, so a restart does not undo it. It has to fetch that far anyway.

**Test.** `ForgedViewsTest#aMemberThatIsBehindPreparesNothingBelowTheAnchor`, with and without a restart. The planted bug `votes-below-an-anchor` is the old rule.

**Cost.** Where a partition still lacks its rekey checkpoint, thieves of three older keys can add a made-up anchor to a true certificate. The replica that takes it then prepares nothing there until the next view.

**Second reading.** A test gave a member a made-up anchor at height 2^60, and then made every batch need its vote. The partition went on, with and without a restart (`ForgedViewsTest#aMadeUpAnchorFarAheadCostsNoMoreThanAView`).
That cost also falls on a member that is merely behind, though the others have the rekey checkpoint. By reading, abstaining signs nothing, so it can give no evidence, and each way by which a running replica takes an anchored certificate leads to it.
`enact` was another way: see [NEW-CORE-23](bug-new-core-23.md).
