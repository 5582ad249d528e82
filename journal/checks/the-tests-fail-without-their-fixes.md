# The tests fail without their fixes

A test proves a fix only if it fails without it, and many of the [bugs'](../README.md#bugs) tests had never been seen to. So someone who wrote none of the fixes took each out and ran its test.
One test passed, that of [LIB-21](../bugs/bug-lib-21.md), because a later fix had changed what its rig did. Three small fixes had no test that reached them. All four are mended.

A fix was taken out in one of four ways. Each failure's message was read, to see that it is the bug's and not the rig's.

- **Old.** The test as of commit 9eaaaac1, against the code of e44506e5, which has none of the fixes.
- **Parent.** The test of the fixing commit, against that commit's code without its changes.
- **Reversed.** The present code, with the fixing commit's changes reversed.
- **Edit.** The present code, with the rule struck out by hand. Unrelated edits shared a build.

The first two do not show that the test would notice if the fix alone were lost today. LIB-21's failed on the old code too.

## The tools and the library

| Bug | Test | How the fix was taken out | The failure seen |
|---|---|---|---|
| GW-10 | `OffsetsByTimeTest` | Old | 133 of 200 look-ups named an older record. |
| GW-13 | `GroupOwnershipTest` | Old | 510 records were handed to both consumers. |
| GW-17 | `GatewayTest` | Old | The dry run threw nothing. |
| REC-9 | `AuditOfARebuiltFolderTest` | Old | NOT SOUND. |
| REC-10 | `NewcomerAfterAnAddedGroupTest` | Old | Exit code 1 for the true roster. |
| REC-11 | `GroupAddWithAnOldRosterTest` | Old | "Not every member has signed the charter". |
| OPS-7 | `TopicDirectoryTest` | Old; edit: no second question | "Too few members answered". |
| OPS-10 | `VotersTest`, `FullDisksHaltTest` | Old | Members with full disks were counted as voters. |
| OPS-11 | `DoctorOfADeadNodeTest`, `DoctorTest` | Old; for the second, edit: health ignored | Exit code 0 for a frozen node; a warning for a stuck one. |
| OPS-12 | `TerminalEscapesTest` | Old | Raw escapes in the output. |
| LIB-15 | `ClosingASubscriberTest` | Old; edit: all links closed, nothing asked again | "Too few members answered". |
| LIB-16, LIB-17 | `RegisterValuesTest` | Old | "a text is too long" at `load`; the array's later content was stored. |
| LIB-19 | `PollErrorTest` | Edit: the old `PollBuffer` | The error was never thrown. |
| LIB-21 | `RivalCreationTest` | Edit: access and signatures not compared | **It passed.** Once mended, three cases were told "created". |
| LIB-22 | `OffsetAtWithoutAQuorumTest` | Old; edit: mark ignored | Offset 1, not 3. |
| LIB-23 | `ConcurrentStatusTest` | Old | The second call found 0 of 4 members. |
| SEC-9 | `ClosedTopicsCheckpointsTest` | Old; edit: both checks of the right | A stranger and a former publisher got checkpoints. |
| SEC-11 | `RivalsTextTest` | Old | Raw escapes from all three commands. |
| SEC-12 | `OverwrittenFilesTest` | Old | The key and the receipt were replaced. |
| NEW-OPERATOR-2 | `RivalsFilesTest` | Old; `--` by hand | Exit code 0 with `-h`, and with `--`; `OutOfMemoryError`. |
| NEW-OPERATOR-4 | `ReportMarkTest` | Edit: mark not required | The report was written. |
| NEW-OPERATOR-5 | `HealthSamplerTest`, `MaintenanceTextTest` | Edit: the replica's standing shown | "current". |
| NEW-OPERATOR-6 | `PollErrorTest` | Edit: the earlier `PollBuffer` | An error was not thrown. |
| NEW-OPERATOR-7 | `RefusedReadTest` | Edit: refusals ignored | "Too few members answered". |

## The small findings, and those that were only read

| Bug | Test | How the fix was taken out | The failure seen |
|---|---|---|---|
| GW-R1 | `BatchOutcomeTest` | Edit: the first error stands, and its old translation | `DUPLICATE_SEQUENCE_NUMBER`. |
| GW-R2 | `HandoverLogTest` | Parent | The entry never completed. |
| GW-R3 | `SleeperInATrimmedPartitionTest` | Old | 496 records, not 495. |
| `Register.replace` ([NEW-LIBRARY-1](../bugs/bug-new-library-1.md)) | `RegisterVersionTest` | Edit: the count of the first read | One write, with no value. **`LastWriteTest` passed**, so this test is new. |
| The start of a log ([NEW-LIBRARY-2](../bugs/bug-new-library-2.md)) | `ReadingHistoryTest` | Old; edit | "has passed the topic's retention". |
| A trickled audit ([NEW-LIBRARY-3](../bugs/bug-new-library-3.md)) | `TrickledAuditTest` | Edit: no turns, nobody dropped | The export took 45 minutes, and the audit named nobody. |
| Two commands in a slice ([NEW-PUBLISHING-1](../bugs/bug-new-publishing-1.md)) | `SequencerTest` | Reversed | Two in one slice. |
| A successor told `REVOKED` ([LIB-8](../bugs/bug-lib-8.md)) | `TopicDirectoryTest` | Old | "was revoked at governance height 3". |
| A deleted topic found (LIB-8) | `TrickledGovernanceTest` | Parent | The topic was found. |
| A folder's trim under retired keys ([SEC-4](../bugs/bug-sec-4.md)) | `FolderAuditTest` | Edit: retired keys trusted | No problem and no mark. **No test had run `FolderAudit`** on such a trim, so this one is new. |
| [CON-11](../bugs/bug-con-11.md) | `GivenUpLockTest` | Old | The lock that was given up stayed. |
| The following are in [NEW-COMMANDS-2](../bugs/bug-new-commands-2.md). One member's status, a full disk, `roster update`, a file's size | `StatusOfOneMemberTest` | Old | All four cases failed as described there. |
| A long name | `GroupGoesOnTest` | Old | "This is a bug". |
| `--spread` | `GovernanceCommandsTest` | Old | Exit code 0. |
| Too few files, and too little heap ([NEW-COMMANDS-1](../bugs/bug-new-commands-1.md)) | `PreflightTest` | Edit: both checks | Nothing was refused. |
| `-Xmx1g` | `NameNotYetKnownTest` | Old | "Initial heap size set to a larger value". |
| The data folder's mode | `ReportMarkTest` | Edit: the usual mode | `rwxr-xr-x`. |
| The alert on connections | `AlertRulesTest` | Edit: the old rules | The alert was missing. |
| A vanished client | `BacklogBudgetsTest` | Edit: no probes | 7,200 s. |
| A liar's 200 proposals | `GovernanceViewTest` | Edit: one room for all | Another member's was hidden. |
| Evidence and the latest roster | `MemberNoticesTest` | Edit: the profile's roster | The saved file did not verify. **There had been no test.** |

These have no test, and need none:

| Finding | Why |
|---|---|
| `Shard.restart` lost the committed governance height. | That copy of the height is gone. The replica is asked for each answer ([KN-1](../bugs/bug-kn-1.md)). |
| A revoked app draws on the budget for frames. | It is bounded by half of that budget ([NEW-COMMANDS-2](../bugs/bug-new-commands-2.md)). |
| Two pages gave the wrong size of a frame, and deploy.md had a newcomer inherit its seat's use of the governance log. | Only the documents were wrong ([REC-10](../bugs/bug-rec-10.md)). |
| `publish --receipts` overwrote files, and `subscribe` printed escapes. | They are SEC-12 and OPS-12, above. |

## The other bugs

| Bug | Test | How the fix was taken out | The failure seen |
|---|---|---|---|
| CON-1, FORK-1 | `ForgottenPartitionTest`, `ForgottenProposalTest` | Edit: `rejoins-on-a-lock` | Two batches at height 1; evidence against an honest member. |
| FORK-2 | `ForgottenRekeyTest` | Edit: both of its planted bugs | The forged lock was taken, and certified. |
| FORK-3 | `ForgottenRecoveryTest` | Edit: its planted bug | No copy of an acknowledged message. |
| FORK-4 | `ForgottenLostTopicTest` | Edit: its planted bug | A second PREPARE. |
| FORK-5 | `ReturningDiskTest` | Edit: its planted bug | Two batches at height 2. |
| FORK-6 | `LostRevocationTest` | Parent; edit: nothing barred | Two copies. |
| KN-3 | `TwoLostDisksInAFollowingGroupTest` | Old; edit: its planted bug | `NO_MEMBER_IS_FRAMED`; `P7_REJOINS_ABOVE_ITS_VOTES`. |
| REC-2 | `RetiredKeysInARecoveryTest` | Edit: any lock counts | `P6_NO_FORGERY`. |
| CON-5, CON-6 | `LostDecisionsTest` | Old | No loss listed; height 0 kept, not 2. |
| LIB-1, LIB-2 | `SavedPositionsTest` | Old | 3,784 saves hung; a confirmed position was gone. |
| LIB-3 | `EarliestGapTest` | Old; reversed | No gap. |
| OPS-3 | `GroupGoesOnTest` | Old | A message was skipped. |
| KN-5 | `OutageThatOutlastsAnIdTest`, `OutageLongerThanAnIdTest` | Old; for the second, edit: no checkpoint wanted | The message failed; it never ended. |
| SEC-2 | `UntrustedRecoveryFolderTest` | Old | Both keys were overwritten. |
| KN-1 | `AcknowledgedIsReadTest`, `ReadAfterWriteTest` | Old; for the first also an edit: nothing owed | The state before the acknowledgement, unmarked. |
| KN-4 | `RefusedForQuotaTest` | Edit: `OVER_QUOTA` again | It "failed with OVER_QUOTA, and is in the log". |
| LIB-10 | `EndWithoutAQuorumTest` | Old | Three old messages as news. |
| SEC-3 | `AuditOfAnotherLogTest` | Old; edit: partition unchecked | Honest members were named. |
| SEC-4 | `AuditAgainstRetiredKeysTest` | Edit: retired keys trusted | The forged message was exported. |
| SEC-5 | `ReadsThatOutliveTheRightTest` | Old; reversed | "published after it lost the right". |
| GW-12 | `UnpackingBombsTest`, `LongUnpackingTest` | Old | 89 bytes used up 1 GiB; no answer in 30 s. |
| CON-3 | `RebuildAfterARecoveryTest` | Old; edit: judged twice | `CATCHING_UP` after ten minutes. |
| CON-2 | `CollidingVotesTest`, `CostlyRejoinTest`, `CostlyAsksTest` | Old | 3.7 s, 9.4 s and 84 ms of the replica's thread. |
| ST-1 | `MassExpiryTest` | Old | 215 files freed in one turn. |
| ST-2 | `LargeFileSystemBlocksTest` | Old; reversed | `StorageException`. |
| KN-2 | `ClocksSecondsApartTest`, `RekeyOfADeletedTopicTest` | Old; for the second also an edit: the old slack | Nothing trimmed; the change never completed. |
| NET-1 | `DistantMemberTest` | Old | 203 batches behind. |
| NET-2 | `NarrowLinksTest` | Old | 3 of 14 messages certified. |
| LIB-8 | `TopicLookUpWithoutAQuorumTest`, `TopicHiddenWhileGroupZeroIsDownTest`, `TrickledGovernanceTest` | Old; for the third, parent | Nothing in an hour, or in ten minutes; 1,927 s. |
| CI-1 | `ShortLivedSubscribersTest` | Old | Listings of 12 s. |
| CON-4 | `PaddedBundlesTest`, `DribbledProofsTest` | Old; for the second, parent | 744 KB; 948 votes journalled, not 120. |
| CON-7 | `RestartedTimersTest` | Old; reversed | The leader stayed. |
| CHK-2 | `IdsInTheirLastMinuteTest` | Old | The ID expired. |
| CON-8 | `UnchargedAncestorsTest` | Old; reversed | 402 seconds' worth of its rate. |
| CON-9 | `UnloggableRivalTest` | Old | Members 0, 1 and 2 were shunned. |
| CON-10 | `StaleGovernanceHeightTest` | Old; reversed | 100 IDs were logged. |
| KN-7 | `NoFitLeaderTest` | Old; reversed | 444 views in 10 s. |
| KN-13 | `LeaderAheadAloneTest` | Old; reversed | 618 heartbeats accused the leader. |
| REC-3 | `OversizedLockInAReportTest` | Old | "a range is too large". |
| REC-6 | `OldBackupsInARecoveryTest` | Parent | The plan was made. |
| REC-7 | `OldBackupsInARecoveryTest` | Edit: outdated is invalid | Honest reports were called invalid. |
| KN-10 | `PositionOnALostBranchTest` | Edit: start unchecked | No `DIVERGED`. |
| ST-11 | `RepairOfAnotherBranchTest` | Old | The lost branch's hash. |
| ST-3 | `UnreadableSectorTest` | Old | The node stopped at each start. |
| ST-4 | `ShortenedRetentionTest` | Old | Nothing trimmed. |
| ST-5 | `LengthenedRetentionTest`, `DeletedTopicSpaceTest`, `WastefulSegmentsTest` | Old | 6.5 times what is retained; nothing freed; segments kept. |
| ST-6 | `SortOfLongJournalTest` | Old | A file of nine times the limit. |
| ST-7 | `ReserveAndSmallMessagesTest`, `RestartOnAFullDiskTest` | Old | "No space left on device"; drafts were still there. |
| ST-8 | `BlockOfManyPublishersTest` | Old; reversed | A range of 23 MB. |
| ST-9 | `ScrubOfBusyPartitionTest` | Old; reversed | The rot was not found. |
| ST-10 | `LargeStateTest`, `ByteWriterGrowthTest` | Old; for the second, edit: doubled as an `int` | An integer overflow; growth by 8 bytes. |
| KN-8 | `NewcomersNamespaceTest` | Old | "owned by thief". |
| KN-11 | `ManyRowsTest` | Old | Up to 20 times the charge. |
| KN-12 | `ReplacingInManyGroupsTest` | Old | "refused as too long". |
| KN-LOCKS | `SavedUpLocksTest` | Reversed | Four saved locks were still good. |
| SEC-7 | `DamagedRecordTest` | Old | The link stayed open; `MALFORMED`. |
| OPS-9 | `NameNotYetKnownTest` | Old | The node never listened. |
| LIB-6 | `CensoredBehindARefusalTest` | Parent; reversed | An empty log after an hour. |
| LIB-7 | `SilentHomeAfterWrongClocksTest` | Old; reversed | No receipt in 40 minutes. |
| LIB-9 | `TrickledStripesTest` | Old | 884 of 1,500 messages. |
| LIB-11 | `FlappingHomeTest` | Old | Nothing in ten minutes. |
| LIB-12 | `OwnPauseTest` | Old; reversed | 1,800 s. |
| LIB-13 | `FencedAfterTrimmingTest` | Old; reversed | 5,002 slices, and no end. |
| LIB-14 | `HiddenAmongBusyPartitionsTest`, `HiddenFromASlowReaderTest` | Old | 15.2 s, just over the limit of 15; nothing in five minutes. |
| LIB-18 | `SeekThatRacesWithCreationTest` | Old | The call never ended. |
| LIB-20 | `FailingHandlerTest` | Old | Two messages were stranded. |
| KN-6 | `PublisherClockCorrectedTest` | Reversed; edit | No acknowledgement in 20 minutes. |
| NET-3 | `SlowLineTest` | Edit: parts not noticed | Nothing in five minutes. |
| GW-8 | `ReceiptsWithTheHomeDownTest`, `HandoverLogTest` | Parent | A look-up waited for the member that was down; the pages were not read in time. |
| GW-9 | `SleeperInATrimmedPartitionTest` | Old | `REQUEST_TIMED_OUT`. |
| OPS-8 | `DevKeepsKeysTest` | Old | It founded a new exchange in the folder. |
| CHK-6 | `RottenIndexTest` | Edit: a failed read is no damage | It was not classed as damage. |
| NEW-CLIENT-2 | `OutageLongerThanAnIdTest` | Parent | The message failed. |
| NEW-CLIENT-3 | `LostGovernanceFromAnotherMemberTest` | Reversed | A lost topic was listed. |
| NEW-CLIENT-5 | `LastWriteAfterALossTest` | Reversed | Another app's message. |
| NEW-CORE-5 | `RivalLockInAReportTest` | Parent | The plan was made. |
| NEW-CORE-6 | `LostRevocationTest` | Parent | A kept message did not verify. |
| NEW-CORE-8 | `RivalLockInAReportTest` | Reversed | The lost rival was certified. |
| NEW-DISKS-1, NEW-DISKS-2 | `PassingReadFailureTest` | Reversed | A vote was forgotten unnoticed; batches were dropped. |
| NEW-DISKS-4 | `ScrubOfTheJournalTest` | Reversed | Three of four cases. |
| NEW-DISKS-6, NEW-DISKS-7 | `RepairOfAnotherBranchTest` | Reversed | No repair; the lost branch's hash. |
| NEW-GATEWAY-1 | `FetchBuffersTest` | Edit: `DIVERGED` as any error | `NOT_LEADER_OR_FOLLOWER`. |
| NEW-GATEWAY-2 | `KafkajsRetryTest` | Edit: stored timestamps unused | `REQUEST_TIMED_OUT`. |
| NEW-KAFKA-2 | `SleeperInATrimmedPartitionTest` | Edit: no such check | The new batch was acknowledged. |
| NEW-KAFKA-3 | `FetchBuffersTest` | Reversed | The error was forgotten. |
| NEW-KAFKA-4 | `AwaitedConsumersTest` | Reversed | The commit was taken. |
| NEW-PROGRESS-1 | `StoriesTest` | Reversed | A p99 of 276 ms in `relapse`, where 92 is allowed. |
| NEW-PROGRESS-2 | `UnaskedCheckpointsTest` | Parent | A record was trimmed. |
| NEW-PROGRESS-3 | `IdsAtTheLongestLifeTest` | Reversed | The period grew. |
| NEW-PROGRESS-4 | `CatchUpOnANarrowLineTest` | Reversed | 52 of 96 batches. |
| NEW-PROGRESS-5 | `InheritedSliceTest` | Reversed | The leader was accused. |
| NEW-PROGRESS-10 | `MovingWantTest` | Reversed | The honest leader was deposed. |

## The gateway, on real processes

A developer of the gateway who wrote none of these fixes took them out later.

| Bug | Test | How the fix was taken out | The failure seen |
|---|---|---|---|
| GW-1 | `OutOfOrderBehindATimeoutTest`, `RefusalInAnotherPartitionTest` | Edit: no `Doubts` | kcat reported the batch that had timed out as failed. The fix of CHK-7 kept it from being doubled. |
| GW-2 | `KafkajsRetryTest` | Edit: nothing stamped anew | `OUT_OF_ORDER_SEQUENCE_NUMBER` for the retry, and for every later send. |
| GW-3 | `PartedBatchOffsetsTest` | Edit: −1 for every client | 9,999 wrong offsets. |
| GW-4 | `FailBackTest` | Edit: broker 0 | librdkafka logged nothing after its return. |
| GW-5 | `ReplacedBusyGatewayTest` | Edit: the claim's errors passed on | `OUT_OF_ORDER_SEQUENCE_NUMBER`. |
| GW-7 | `CommitUnderWayTest` | Edit: no wait | The next owner resumed at 50, not 100. |
| GW-11 | `RevokedGatewayTest` | Edit: the revocation not kept | The consumer was told nothing, and the producer and the group got no error about rights. |
| GW-14 | `FreshOffsetsTest` | Edit: mark ignored | An end without a quorum. Its race passed, since the fix of KN-1 was still there. |
| GW-15 | `DescribeManyGroupsTest` | Edit: the group is created | A timeout. |
| GW-16 | `ReceiptsFromOneMemberTest` | Edit: no look-up kept | **It passed,** because the fix of GW-8 has made the look-up fast. `SlowReceiptTest` is new, and saw two look-ups. |
| CHK-7 | `RenumberedBatchTest` | Edit: nothing compared | Ten of eleven cases, in which the batch was logged again. |

## What was not run

These pages say that their authors saw the test fail, and it was not tried again: CI-2, OPS-1, SEC-8, NEW-CLIENT-1, NEW-CORE-1 to 4, 7 and 9, NEW-KAFKA-1 and 5, and NEW-OPERATOR-1 and 3.

The tests on real processes of [SEC-1](../bugs/bug-sec-1.md), [SEC-6](../bugs/bug-sec-6.md), [SEC-10](../bugs/bug-sec-10.md) and [REC-5](../bugs/bug-rec-5.md) were run without their fixes later, as their pages say.
The second tests of LIB-2 and SEC-7 were not, for lack of cores. Their first reproducers failed on e44506e5.
