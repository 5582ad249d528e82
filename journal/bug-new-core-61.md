# NEW-CORE-61: a recovery that a later one has undone stops a subscriber with `DIVERGED` (open)

Nothing is lost, and nothing wrong is delivered. A subscriber that starts again while a quorum answers reads on.

**How it showed.** The developer who fixed [NEW-CORE-35](bug-new-core-35.md) saw it by reading, and a test has since shown it. Recovery 1 loses the batch of a saved position, and recovery 2 brings it back.
The subscriber reaches only a member that serves the log of recovery 1, and stops.

**Cause.** A certified batch of a later recovery proves that this recovery gave the position up. No proof shows that there has been no recovery since.

**What was tried.** `Cursor.contradicted` was changed to wait for a quorum's word on a proof from any other recovery. The test then passed.
But a subscriber whose position really is lost, and that reaches one honest member, then waited in silence, which was [KN-10](bug-kn-10.md). It would also have gone on to members that serve the lost messages.
To the subscriber the two cases look the same until a quorum answers, and the second takes only one recovery and no liar. So the change was taken out.

**What is left to try.** The subscriber could wait for a quorum only for a bounded time, delivering nothing meanwhile, and then report `DIVERGED`. That would leave the bug only while no quorum answers. It is untried.

**Tests.** `KeptPositionAndALostBranchTest#norByARecoveryThatALaterOneHasUndone`, marked as expected to fail, and `#oneHonestMemberIsEnoughToShowThatAPositionIsLost`, which the change broke.
