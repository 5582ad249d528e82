# KB-26: two tests of trims passed without their guards

**Found by** a model that listed the known bugs from the documents and the code.

**How it showed.** With each of three guards in `OwedDecisions` taken out, all eight tests of the two classes still passed.

**Cause.** After the power cut, the decision was certified again before the topic was ready. A first suspension no longer ages records. And the node that has lost its disk now cannot rejoin in that story, so it votes for no trim anyway.

**Fix.** The old tests stay. A new one keeps the leader of the governance log down, and another suspends the machines twice. Each has a control that trims. No story was found in which the third guard alone holds a trim back, also with new views let through, so that test asserts the doubt itself.

**Cost and limits.** None.

**Test.** The planted bugs `trims-while-a-decision-is-owed`, `suspension-goes-unnoticed` and `any-decision-settles-a-debt`.
