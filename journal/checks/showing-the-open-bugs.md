# Showing the open bugs in tests

Many open bugs had only been read, or stood as caveats in the threat model. A model that had not written that code gave them tests which assert the right behaviour and are expected to fail. It tried no fix. The [known issues](../../docs/known-issues.md) describe each.

| ID | Test | What it showed |
|---|---|---|
| KB-5 | `RivalLockInAReportTest` | There is no plan until a report is left out. |
| KB-6, KB-17 | `LostBranchTest` | Two liars block a plan against one honest reporter. A rebuilt node that hears a liar first keeps the lost branch. |
| KB-7, KB-19 | `SignedRecoveryTest` | An empty node follows a plan that nobody enacted, and does not follow one whose signers have three new keys. |
| KB-9, CORE-204 | `LogSummaryTest` | 30 leaps of 40 s cut 3,600 s to 2,701. A new limit of 2 MB kept all of 30 MB. |
| KB-20 | `UntaggedSlicesTest` | 3,000 slices with wrong tags were under way at once, where 257 without tags may be. It does not show a deposed leader. |
| KB-21 | `RefusedCheckpointsTest` | Another topic waits, with each of six seeds. It passes if the same records go to a topic without refused checkpoints. |
| KB-22 | `ProgressTest` | A follower held all of 120 MiB of locks after ten minutes. |
| KB-23 | `RateQuotasTest` | Three leaders logged 126 seconds' worth in 40 s. |
| KB-24 | `OpenBlocksTest` | History took 2.7 MB for a charge of 1.6 MB. |
| KC-9 | `EncryptedTopicTest` | An unlisted app opened a later message. |
| KC-10 | `TagsTest` | A subscriber was handed a message with a bad signature. |
| KC-20 | `KafkajsRetryTest` | A retry from a clock that is five minutes behind is out of order. |
| KC-21 | `RestartTest` | The successor had no acknowledgement in 10 s. It passes if the older process pauses for a second. |
| KC-22 | `RenumberedBatchTest` | The new record is not logged. |
| KC-24 | `GatewayTopicsTest` | `DeleteRecords` is refused. It does not test compaction. |
| STRESS-205 | `RegisterBudgetsTest` | 200 saves in under 5 s left 200 writes. |

## What failed

- **NEW-CORE-3 was not reproduced.** In three forms of `RejoinPastALoneLockTest`, with a lock 23 or 43 batches ahead, the wiped node rejoined within five minutes. The liar certified rivals of the locked batches, and not those batches themselves, so this does not show that the bug is none.
- **HIST-204 did not show** while only the lasting registers' nodes were down. Its test has both kinds in the group that stops.
- **KB-17 did not show** when the liar sent its batches just as the node started, with the honest members in reach.
