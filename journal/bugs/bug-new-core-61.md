# NEW-CORE-61: a recovery that a later one has undone stops a subscriber with `DIVERGED` (open while no quorum answers)

Nothing is lost, and nothing wrong is delivered. It is fixed wherever a quorum answers within 5 s. Otherwise the subscriber still stops, but its error now says that it is unconfirmed. A subscriber that starts again while a quorum answers reads on.

**How it showed.** The developer who fixed [NEW-CORE-35](bug-new-core-35.md) saw it by reading, and a test has since shown it. Recovery 1 loses the batch of a saved position, and recovery 2 brings it back.
The subscriber reaches only a member that serves the log of recovery 1, and stops.

**Cause.** A certified batch of a later recovery proves that this recovery gave the position up. No proof shows that there has been no recovery since.

**Fix.** When the log contradicts a subscriber, the partition delivers nothing more, and `RecoveryCheck.confirm` asks all members for the last recovery.

- If a quorum names none after the one that contradicted it, it stops with `DIVERGED`, as before.
- If f + 1 members say what a later recovery kept, the position is judged anew by that. So the cursor never moves before it reports a contradiction.
- After 5 s without either it stops with `DIVERGED` all the same. `ClientException.possiblyStale()` is then true. The text says that too few members answered to rule out a later recovery, and to try the position again once a quorum answers.

**Siblings.** A running subscriber was stopped in the same way with every member up, if the stale batch came before the news. So was one to which f + 1 stale members said what recovery 1 had kept. Both go through the same check, as do trim points and stripes.
`proveExtension` already asks all members, and now marks its `DIVERGED` in the same way if no quorum has answered.

**Why no fix is possible for the rest.** Take a subscriber that reaches one honest member, which serves the log of recovery 1. In one history the others are down, and the position is lost for good. In the other they have made recovery 2 without that member.
The subscriber sees the same in both for as long as the outage lasts. It must be told in the first, which was [KN-10](bug-kn-10.md), so it is told in the second. A wait without a bound was built earlier, and taken out for that reason.
All that can be done is to say no more than is known, which the mark does.

**Cost.** Every `DIVERGED` of a subscriber comes one question to all members later, and 5 s later without a quorum. The wait stands still while that partition is paused. It caused [NEW-CLIENT-81](bug-new-client-81.md).

**Tests.** `UndoneRecoveryTest`, of which all but `#itStopsOnAQuorumsWordIfTheSecondKeepsTheFirstOnesLog` fail without the fix. `KeptPositionAndALostBranchTest#norByARecoveryThatALaterOneHasUndone` has no quorum for 10 s, and is still marked as expected to fail.
`#oneHonestMemberIsEnoughToShowThatAPositionIsLost` is the other history, and demands the error within those same 10 s.
