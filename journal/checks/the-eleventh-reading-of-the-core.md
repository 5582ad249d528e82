# The eleventh reading of the core

This reading covered what changed after fd4d0370, and was made by a model that had written none of it. It looked mostly where two new mechanisms meet. Each find has a test that was seen to fail before its fix.

## Finds

| What went wrong | It took | Fix | Test |
|---|---|---|---|
| **A rebuilt node stored a forged log,** in group 0 or below it. | Two liars, three leaked retired keys, and a roster file that lacked only the last change. | A starting node takes no certificate of an earlier epoch until it has heard a quorum. | `OneChangeBehindTest` |
| **A node followed a forged recovery 1,000.** | The same with authority keys. It was enough to have been down during one change. | A proof with retired keys is counted again after q − 1 surveys. | `MadeUpRecoveryTest` |
| A subscriber was sure that nothing had been lost, a resend was acknowledged on three bad words, and a revocation was called in force. | A client with an old roster, which heard a retired key and then the change. | `QuorumQuery` had dropped that answer, but six callers kept counts of their own. Five now use `AnswersByKey`, and `ProofScreen`'s copies note their key. | `AnswerUnderARetiredKeyTest` |
| A message went after 1,106 s, under a least age of 3,000 s. | A leap of two hours. | Checkpoints state the least age, and it has strides of its own. | `LogSummaryTest` |
| An app got more rows than its budget. | Two renewable IDs whose hashes share 64 bits. One pair took 2.5 billion hashes, or 193 s on two cores, and serves in every partition. | A batch's trial goes by the whole key of the row. | `RenewedRowsTest` |
| A restored folder passed for a healthy one. | A mark that was older than the backup, as on a standby machine. | A mark that is over one step behind counts as missing. | `RollbackMarkTest` |

The first two have one cause. A proof of an earlier epoch passes with f + 1 keys in use, and "in use" is only as good as the verifier's roster. Assumption 4 of the protocol said that it takes q bad keys of the verifier's epoch, which was false once earlier keys had leaked.
A node can wait for a quorum. A client must read from one replica (P5), and an offline verifier hears nobody, so for them the assumption and the threat model now say what is true. To demand q keys in use would make every old receipt inconclusive at the first change.

For the least age, strides of L throughout would have given an idle partition 43,200 checkpoints in 30 days, with an L of an hour (calculated). They therefore last only until the newest mark has that age.

A saved position at a lost checkpoint still ends with a false `DIVERGED`. It is listed again as [NEW-CLIENT-91](../bugs/bug-new-client-91.md).

## The arguments

**No rule in the nodes can save two that both missed a change** ([counting-peers](../counting-peers.md)). That is right: they see what they would see with no change and two members down. `tally roster status` says when a retired key stops counting, and exits with 1 until then.
Two other claims on that page were wrong. Certificates did not hold, as above. And one unaware node is safe only if it has missed one change: with two leaked keys, the liars have the q − 1 answers that vouch for it. The threat model excepts that.

**The limits of [ageing in strides](../ageing-in-strides.md).** No single leap trims early under one retention, and no rule can tell fast clocks from time. By reading, four limits were understated:

- Every leap of up to a stride and 10 minutes counts for a stride. So two leaps of 10 minutes can shorten a retention of an hour, though they are far more than a 64th of it.
- A leap counts by the retention of its moment. If that is shortened afterwards, its spare time no longer covers the leap.
- Under 16 minutes, a late checkpoint counts for a 16th of the retention and not for a stride. Lying leaders can so slow the ageing to about a third.
- An outage takes with it all the time since the last checkpoint. In an idle partition that is up to a stride, and at the upgrade from level 1 up to the whole retention.

The threat model now has the first two. The others only keep data longer.

**Counts of f + 1 that remain.** `RecoveryPlanner.agreedAmong` counts reports under the keys of one roster, which its authority must have brought up to date, so liars that change do not add up. `LostGovernance` drops a seat's word with its key, and each word needs a certified rival.
`KnownRecovery` uses its count only to stop waiting, beside signatures and a quorum. That leaked authority keys can complete a plan which one honest authority signed is true, and is in the threat model.

**The seven issues that were closed without a fix** each have a test of what is promised, and advice in the guide. NEW-PROGRESS-7 and NEW-CLIENT-42 are right answers. The five of the gateway rest on [what Kafka does](../kafkajs-without-guesses.md), which was not measured again.
NEW-KAFKA-30 is now wider than it was while it was open: four tests in which a record was logged once have gone with the rules from pauses. The changelog says so.

## The changed tests

| Tests | Verdict |
|---|---|
| `MissedDecisionsTest` | The promise rightly changed, but a group that logged nothing at all would have passed. It must now log another app's message. |
| `TrimmedPositionAfterALossTest` | Its old case now withholds the signatures. The case with them was missing, and is added. |
| `CoreWallTest` | **It is looser.** The core alone has 3,669 lines, over its old limit of 3,500. The new limit covers far more, and is kept. It lacked `GovernanceOffers`. |
| `MovedRetriesTest` | It is looser, as decided: see above. |
| `RosterChangesTest`, `RosterStorm`, `PublisherLimitsTest`, `PublisherIdsTest`, `PublisherClockCorrectedTest`, `IdsInTheirLastMinuteTest`, `LostTopicTest`, `SecondGatewayTest`, `GroupTableTest`, `FewKnowOfTheLossTest` | The promise rightly changed, and they hold the new one exactly. |
| `MassExpiryTest`, `LostProofOfAJumpTest`, `OutOfOrderBehindATimeoutTest`, `ForgottenRecoveryTest`, `MissedRecoveryTest`, `ForgottenLostTopicTest`, `RegisterBudgetsTest`, `AuditTest`, `RestartedTimersTest`, `UnaskedCheckpointsTest` | Only the way to the same assertion changed. |
| `GovernanceCommandsTest` | It no longer compares the log's height, but still its records, which is what it is about. |

Since an ID may now expire however far ahead, the bar after a lost revocation no longer ends within an hour. Two documents still said that it does.

## The speed work that followed

These were read as they were committed, and nothing was found: prefetching in the core, the one function that judges a slice, routine checkpoints that wait for a proposal, the shared threads for peers,
frames that are applied in the background, commits that are journalled after their quorum, and brief batches that stay in the journal's segments. `FileLifetime`'s margin leaves out the spare time of ageing, which costs only copying.

## What was not covered

Nothing was found in `ByKey`, the end of amnesia, the replay of level 1, rows across checkpoints and trim points, the stock of rows, app-wide IDs in the nodes, `holdsRegisters`, further ancestors or `RecoveryImport`. All of that was by reading alone.
One lead was not run. A row of an app-wide ID belongs to the seat, so a new member's app can probably ask for the header of the last write by its predecessor's app of that name. That shows its time and hash, and no record.

The gateway, the library's tables of positions, the JavaScript verifier's other changes and the Spin model were not read. None of the finds was tried on real processes. The simulator's thieves forge no history for a rebuilt node, so it would not have found the first.
