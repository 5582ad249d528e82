# NEW-CORE-10: a liar could make a base of batches that no node would store

**How it showed.** In a test, written for a suspicion of the third reading. After one recovery and three changes of keys, a liar alone supplied a partition's log for a second recovery. With the leaked keys it had certified the
true first batch again, in view 0. The plan's base was the liar's head. By reading, `enact` passes over that first range, since recovery 1 gave view 0 up, and cannot take the rest. So no honest node would hold the base, and the partition would stay silent.

**Cause.** The planner asked of the certificates on the way to a base only that none outranks it. `enact` also judges them by the earlier recoveries' bases.

**Fix.** The planner asks what `enact` will (`Way`). A certificate or lock is no base if the plan would then give up a certificate or an anchor that was supplied on the way to it. Its member is named, as one that has not supplied.

**Sibling.** By reading, a true certificate at a height that an earlier recovery doubted did the same, without any forged view. The same rule covers it.

**Test.** `ForgedViewsTest#noBaseLiesBehindACertificateThatAnEarlierRecoveryGaveUp`, which failed before the fix. The case after it enacts an honest member's anchored log.

**Cost.** None.

**Second reading.** By reading, `Way` was compared with what `enact` refuses, for anchors, doubted heights and earlier recoveries. No base was found that the plan keeps and `enact` cannot reach.
