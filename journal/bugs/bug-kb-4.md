# KB-4: one damaged block made a recovery lose intact messages unseen

**Found by.** A model that listed the known bugs from the documents and the code.

**How it showed.** A folder whose last block of one partition had rotted could not report. `sign` then asked for none of its batches, and showed no loss. `supply` also stopped at the first damage, even if another member held that block.

**Cause.** Damage failed the whole step, and each member's supply had to be one unbroken chain from its own disk.

**Fix.** `StoppedReplica` notes damage by partition, in every step. A report claims the last intact certificate, keeps all other partitions' locks, and lists the damaged partition's bare lock, which proves the loss. A read that fails is repeated for one certificate's batches, so that damage further on does not take them along. `supply` bridges damage with proven batches from the other members' files. That leaves the planner's rule of one chain for each member as it was, where joining chains in the planner would have touched its argument about lost branches. A damaged copy of the governance log is written as far as it goes.

**Cost and limits.** With the other fixes of recoveries and of level 3, the limit of `CoreWallTest` rose from 14,300 lines to 14,500. A report with damage has a further field, which the previous release cannot read.

**A lock above the damage.** A report now carries it with its batches. The planner counts it once the floor, or that member's bridged supply, leads to it. The member's head must not outrank that place, or a liar's unsupplied head could become the base.

**The rest of a damaged block.** Where another member's batches end inside such a block, `supply` reads on from there without the checksum. It hands those batches out only if their hashes lead to the block's certificate, and its signatures verify.

**Saving what no log can keep.** `tally recover rescue` writes out every intact message that the signed plan gives up. In a damaged block it finds each batch by its header, so a rotten table of lengths or certificate costs nothing.
Where no certificate proves a batch, each slice must bear its publisher's signature, and is marked as uncertified. A move of a damaged block used to leave an empty one, and now keeps its bytes, under a checksum that still fails.
Also, a report used to pass over a store's whole last segment beyond a gap if only its last block was damaged. That was found by reading, and has no test.

**The batches before the rot.** Rot mostly hits a message and spares the headers, which still lead from the last intact batch to the block's certificate. The damaged node's `supply` states that proof,
the others answer in their own supplies with an `ATTEST`, and its next `supply` hands the batches out under the new certificate. That is the round which the guide already asked for, so the planner, the plan and the running nodes know nothing of it.
`Reattestation` votes only if the view is provably the batch's own. A supply has two more kinds of part for that, and the limit of `CoreWallTest` rose by 133 lines for it. With other fixes it went from 14,965 to 15,229.

Two other ways were weighed. A base without a certificate, which the first new leader would propose again, has no lock to show in a `NewView`, so it would have changed the view change itself.
A certificate in the last view before the recovery would have needed no proof of the view. But it would outrank every true one, so if the plan were dropped and the rotten batch then found, the next plan would lose it.

**Rot that spares every batch.** A flipped bit in a block's certificate or table of lengths used to lose the block and all behind it, though every message was intact. This page had said that nothing then proves those batches, which was wrong: the next block's certificate does, and the lock holds a copy of the last.
`supply` now joins them, and takes the lengths from the batches themselves. No format or rule has changed, and the limit of `CoreWallTest` rose by 26 lines.

**What remains.** These are shown as a `LOSS`, and lose their place in the log, although they can be rescued.

- What follows a batch that nobody holds. No fix is possible: offsets have no gaps (P2), and each later batch names the lost one's hash. That includes what follows [history which every store has lost](bug-ops-1406.md), where only a new kind of trim point could help.
- The batches before it in the same stored block, if a later header has rotted. Nothing then tells them from batches that a liar has made up. The same holds for any rotten message in cold history, whose blocks store no headers, so that no chain of hashes passes it.
- A block whose certificate has rotted, if it and the next are more than one range may hold, or it is the last and the lock has moved on. Nor is one joined that lies in cold history, and no table is mended in a block whose batches stayed in a journal segment. Those were not built.
- The same if the view changed within the block. A certificate names a view, and the true one went with the old certificate. With the block's last view, the new one could outrank a true certificate of a later batch, which the plan would then lose.
  With an earlier view, it could join an honest leader's vote for an abandoned batch to make evidence of two proposals. It could also pass for an ancestor of an abandoned lock that a liar has made the base.
  To end a block before and after each view's first certificate would leave only the batches under that one. It was not built, since every change of leader would then cost each partition two more blocks, which [KB-24](bug-kb-24.md) does not charge.

The rescue does not reach the slices behind the damage in its own batch if their lengths are spoilt, the like in a block of cold history, or the other slices of a rotten batch in a journal segment or in a file that was [set aside](bug-ops-1003.md).

**Sealed messages.** They stayed sealed, so the rescue saved nothing that could be sent again. `rescue --authority` now opens them with the keys in the data folder's own governance log, which still has a topic whose creation is lost.
That alone was not enough, because the only holder need not read the topic. So a sealed line states the record's origin, and any reader opens the file with `recover open`. Both go through `TopicKeys`, like every subscriber.
If the holder is no reader and the topic's creation is lost too, a reader's authority key must be used on the holder's folder. `FoldersMovedAsideTest#aReaderOpensTheRescuedMessagesOfEncryptedTopics` has these cases.

**Test.** `RecoveryFromARottenDiskTest`: `aDamagedFolderReportsWhatItProves`, `theRestOfADamagedBlockIsKeptBehindAnotherMembersBatches` and `anotherMembersBatchesBridgeTheDamage`. `LockAboveDamageTest`. `BeforeTheRotTest`, whose case with a change of view is marked as expected to fail. For the rescue, `theIntactMessagesBesideALostOneAreRescued`, `RemainsTest` and `ColdFolderTest.theOtherBatchesOfARottenBlockCanBeRescued`.

**How it left the list.** [A second check](../outside-the-promises.md) found that it takes more than f faults. It is now in [the threat model](../../docs/threat-model.md#cases-that-take-more-than-f-faults). `BeforeTheRotTest#ifTheLeaderHasChangedWithinTheRottenBlockAllOfItIsShownAsALossAndTheEarlierBlockIsKept`, with `LockAboveDamageTest#anIntactBatchBehindOneThatNobodyHoldsIsGivenUpAndShownAsALoss`, has taken the marked test's place.
