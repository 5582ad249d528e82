# NEW-CORE-61: a recovery that a later one had undone stopped a subscriber with `DIVERGED`

Nothing was lost, and nothing wrong was delivered. It took two fixes.

**How it showed.** The developer who fixed [NEW-CORE-35](bug-new-core-35.md) saw it by reading, and a test has since shown it. Recovery 1 loses the batch of a saved position, and recovery 2 brings it back.
The subscriber reaches only a member that serves the log of recovery 1, and stops.

**Cause.** A certified batch of a later recovery proves that this recovery gave the position up. No proof shows that there has been no recovery since.

**First fix.** When the log contradicts a subscriber, the partition delivers nothing more, and `RecoveryCheck.confirm` asks all members for the last recovery.

- If a quorum names none after the one that contradicted it, it stops with `DIVERGED`, as before.
- If f + 1 members say what a later recovery kept, the position is judged anew by that. So the cursor never moves before it reports a contradiction.
- After 5 s without either it stops with `DIVERGED` all the same. `ClientException.possiblyStale()` is then true. The text says that too few members answered to rule out a later recovery, and to try the position again once a quorum answers.

**Siblings.** A running subscriber was stopped in the same way with every member up, if the stale batch came before the news. So was one to which f + 1 stale members said what recovery 1 had kept. Both go through the same check, as do trim points and stripes.
`proveExtension` already asks all members, and now marks its `DIVERGED` in the same way if no quorum has answered.

**A proof that was too wide.** This page said that no fix was possible for the rest. Take a subscriber that reaches one honest member, which serves the log of recovery 1. In one history the others are down, and the position is lost for good. In the other they have made recovery 2 without that member.
The subscriber sees the same in both, and must be told in the first, which was [KN-10](bug-kn-10.md). That shows that it must be told something. It does not show that it must be told `DIVERGED`, or that it must stop.

**Second fix.** After the 5 s it is told `UNCONFIRMED`, once, and the wait goes on. A quorum's answers then let it read on, or stop it with `DIVERGED`. `proveExtension` fails with `UNCONFIRMED` too. A shared group does not restart its partitions for that error. The gateway first took it for a divergence, and stopped the consumer for good with `CORRUPT_MESSAGE`. It now logs the error, and the consumer waits for the subscriber's verdict.

**Cost.** Every `DIVERGED` of a subscriber comes one question to all members later. Without a quorum the subscriber asks twice a second, and after the report every 2 s. The wait stands still while that partition is paused. It caused [NEW-CLIENT-81](bug-new-client-81.md).

**Tests.** `UndoneRecoveryTest`. `KeptPositionAndALostBranchTest#norByARecoveryThatALaterOneHasUndone` has no quorum for 10 s, and reads on. `#oneHonestMemberIsEnoughToPutALostPositionInDoubt` is the other history. It demands the report within those same 10 s, and `DIVERGED` once the others are back.
