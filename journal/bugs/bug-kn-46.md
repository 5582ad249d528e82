# KN-46: Kafka's consumers skipped records after a recovery that lost the vote for level 4

**Found by** a model that [tested the offsets that jump](../checks/testing-offsets-that-jump.md) and had not written them, on real processes.

**How it showed.** The backups were from before the vote, so the exchange was at level 3 again. Four of six clients missed 5 of 12 new records, with no error.

**Cause.** Only a batch of level 4 or later bears the mark of its recovery, and the nodes still began batches of level 3.

**Fix.** They no longer do. `FormatLevel.LOWEST_RUN` is 4, so every batch after a recovery is marked, whatever the backups' level.

| Option | Why not |
|---|---|
| A field in the recovery's signed bases | Surveys, journals, stores and clients all carry those bases. Nodes of the previous release could not read it, so it would have to wait for level 5, which a recovery can lose in the same way. |
| Mark batches of level 3 too | Their bare offsets have been given out. |
| **Begin no batch below level 4** | Chosen. It adds no rule, and [only the previous release's level](../levels-that-run.md) need run. |

**Test.** `UpgradeFromLevelOneTest#afterARecoveryFromBackupsOfLevelThreeKafkasOffsetsJump`. `LevelThreeSamplesTest#aKafkaGroupFromAfterALossGoesOnAcrossTheJumpAtTheUpgrade` has a real consumer on an exchange that has recovered at level 3. Its first new record used to have the bare offset 15, and now has the mark.

**Cost.** An exchange that is still at level 3 upgrades with one stop, and level 4's rules come without a vote. Libraries and gateways of 073fec630 are refused. A recovery from backups of level 3 needs a quorum of nodes of this release.
A tester upgraded such an exchange of 0f2f60535 node by node in spite of the guide (OPS-2502). Publishing halted at two of four, with nothing in the logs or the status that named the cause, and went on at three. Nothing was lost, and nobody was blamed. The guide now says so, and the nodes still do not.
