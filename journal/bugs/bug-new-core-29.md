# NEW-CORE-29: the fix of NEW-CORE-22 could halt a following group while group 0 was down

**How it showed.** A review of [that fix](bug-new-core-22.md) suspected it, and a test showed it before the fix was released. Group 0 failed when its last decision had reached one or two nodes of another group, and those were out of touch for 40 s.
With two more members down, or lying, that group logged nothing until group 0 was back. It took no recovery.

**Cause.** A decision that was over 30 s old took f + 1 offers. Its holders refuse proposals that do not name it, and the others could not become current without it.

**Fix.** A node takes an offer of any age, if no other contradicts it, once it is stuck. That is when nothing but the governance log has kept it from being current for 30 s, or when over 2n leaders in a row have failed with the same work.

No rule about offers alone would do. To a node, two honest holders and two liars that deny the decision look like two liars that hold a lost one and two honest members that lack it. Only in the first case does the group stand still.

**What remains.** If a following group is stuck for another reason, which takes more than f faults there, liars can still give it a decision that a recovery of group 0 has lost. Its nodes then [stop logging](bug-new-operator-17.md) until they are rebuilt.

**Tests.** `StrandedDecisionTest`, whose five cases fail without the fix. `LostRevocationTest#norByTwoLiarsThatKeepOfferingItFromBothGroups` now runs for three minutes, past both limits.

**Cost.** In those tests the group stands still for about 35 s, or for about 160 s if it was current when it stopped. Before the fix of NEW-CORE-22 it did not stop.
