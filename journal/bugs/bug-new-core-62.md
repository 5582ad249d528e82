# NEW-CORE-62: after a power cut, group 0 logged messages of an app whose revocation had been confirmed

**How it showed.** A tester of the core found it, on real processes, three times of three. All four nodes were killed just after `tally credential revoke` had succeeded, when only one disk had the certificate. The other three were started later.
The app's running publishers each had a new message acknowledged. It takes no liar.

**Cause.** The attestations survive, and a view change certifies the decision again. But topics whose leaders were up did not wait for that. [NEW-CORE-50](bug-new-core-50.md) had held back only trims.

**Fix.** A node of group 0 notes what it had attested in the governance log before its start, a pause of over 2 s or a cut-off from its group (`OwedDecisions.heightFromBeforeAbsence`). Until it has that much, it refuses topics' slices as `UNAVAILABLE`.
It also prepares no records that are judged under a lower height, so a leader that knows nothing of the decision gets no quorum. That covers deletions and lists of publishers too.

What it has attested is committed, so its certificate comes with the next view. Later debts count only after 10 s, or a lying leader of the governance log could hold up every topic. The governance log's own slices and all checkpoints do not wait.

**Second reading.** A tester broke the first form of this fix on real processes, with an outage of the network in place of the power. It knew only starts and pauses. Cut-offs and the limit of 10 s were added for that, and the tester's script then passed three times of three.

**What remains.** Messages can be logged in those 10 s if nobody was away. Until the certificate is back such a node lets a revoked app read, like any that lacks the decision. A following group waits 3 s for it at most ([NEW-CORE-40](bug-new-core-40.md)).

**Tests.** `UncertifiedDecisionTest#nothingIsLoggedOfAnAppThatItRevoked` and `#evenUnderALeaderThatKnowsNothingOfIt`. Both fail without the fix, and the second without the voters' part. `#norAfterTheNetworkHasFailedInsteadOfThePower` and `#norOnceItsCertificateIsOverdueThoughNobodyWasAway` fail with its first form.

**Cost.** If the power or the network fails within one sync of a batch of the governance log, group 0's topics wait for that log's view change. They also stop while a committed batch of it has lacked its certificate for over 10 s.

## The grace after a confirmed decision

A model that listed the known bugs noted that the command succeeded while voters still allowed for a leader that lacks the decision. A lying leader could so have a revoked app's slices prepared for 3 s more, and for 10 s make batches that a lagging node shows to a former reader.
`DecisionSpread` now waits those times out, counted from when a quorum of every group has the decision. Voters and clients take them from `DecisionGrace`. To drop the grace instead would get honest leaders deposed after every decision.

**Cost.** A revocation or the removal of a reader takes 10 s more to confirm. It takes effect as soon as before. What was prepared before the confirmation may still be logged after it.

**Test.** `RevocationInEveryGroupTest.aRevocationSucceedsOnlyOnceItHoldsWithoutGroupZero`.
