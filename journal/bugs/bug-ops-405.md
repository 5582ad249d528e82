# OPS-405: without its inventory, a recovery passed over topics in a store

**Found by** a model that tested the operator's tools and had not written them.

**How it showed.** One bit of the object `inventory` rotted. A recovery then kept none of the 100 messages of a topic that was newer than the backups, and said nothing.

**Cause.** That object alone said which partitions to search, and a store of level 2 has none.

**Fix.** The partitions come from a listing of the store's folders, and the inventory is gone. Only the last recovery is still stored. If segments name a later one, the command says so.

**Cost and limits.** A store of level 2 holds the governance log only up to the last change of the roster. Topics that were created since both that and the backups are named, but cannot be kept unless some member holds their creation.

**Why no fix is possible for those.** A batch names its partition by a number. The topic's name, its creator, its terms and its rights are only in the record that created it, which the previous release never stored, and no later code can make it have done so.
To keep the batches under a new record would need a certificate for a governance log that never was, or let the signers put old messages under any name and any readers, against P10. A node of this release stores the whole governance log within seconds of its start, at any level.

**The messages are saved.** A model that checked this argument found that it holds for the topic, but not for its messages. `tally recover rescue` now verifies the segments against the roster, and writes their messages out by partition number. It claims no name.
The segments used to be deleted after 30 days, and now also wait for that command. Sealed messages stay sealed.
Its first version took one batch for each height, as a model found by reading. It now writes every lost branch (`LostMessagesTest`).

An app's receipt can prove the topic's name and place, by a checkpoint of the governance log. That is not enough to bring the topic back: every node replays that log's batches, and a checkpoint holds only hashes of them. Nor would it show a later change of the rights.

**Test.** `BackupWithColdHistoryTest.aLostTopicLeavesTheStoresAfterTheDefaultRetention`, `ColdFolderTest.aRecoveryFindsAPartitionByItsSegmentsAlone`. `BackupWithColdHistoryTest.aTopicIsKeptWhoseSegmentsAloneHaveSurvived` is marked as a known bug.

**How it left the list.** [A second check](../outside-the-promises.md) found that it takes more than f faults. It is now in [the threat model](../../docs/threat-model.md#cases-that-take-more-than-f-faults). `BackupWithColdHistoryTest#aTopicThatIsNewerThanAllBackupsIsKeptIfAndOnlyIfAStoreHoldsItsCreation`, with `LevelTwoSamplesTest#afterTheLossOfEveryDiskColdHistoryIsShownAsALossAndAllItsMessagesAreRescued`, has taken the marked test's place.
