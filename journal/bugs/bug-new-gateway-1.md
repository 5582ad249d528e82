# NEW-GATEWAY-1: batches that a recovery had lost could reach a Kafka consumer unmarked

**How it showed.** The threat model admitted that a Kafka consumer does not see the mark `possiblyStale`. By reading, the gateway also took `DIVERGED` for an interruption, and read on at the same offset of the new branch.
The consumer would have skipped the new records below that offset, and been told nothing.

**Cause.** Kafka's fetch has no field for the mark, and the library's error did not say which partition had stopped.

**Fix.** A marked record gets the header `tallystick.possibly-stale`, which no sender can set. Holding such records back was not taken, as P5 has consumers read without a quorum.
`DIVERGED` now carries its position, and that partition is answered `CORRUPT_MESSAGE` on the connection until the consumer seeks elsewhere.

**What it does not cover.** Kafka's offsets pin nothing. A consumer that was not connected when the recovery came goes on from its bare offset.
No gateway can mend that for every client: once the new branch has grown past the offset, a fetch from a consumer that read the lost branch is the same, byte for byte, as one from a consumer that read the new.

**Tests.** `ReceiptsFromOneMemberTest` for the header, on real processes, and `FetchBuffersTest` for the error. A gateway was later [run through a real recovery with a loss](../checks/kafka-clients-through-faults.md).

**Cost.** One more header on records that are read without a quorum.

**Second reading.** The error was forgotten if the consumer paused the partition for 30 s: see [NEW-KAFKA-3](bug-new-kafka-3.md).

**Committed offsets.** A commit now [stores its recovery](../facts-beside-an-offset.md). A group that asks for its offsets after a loss is given the first lost offset, a native reader is warned with `NOT_IN_THE_LOG`, and `tally lag` says `diverged`.
`OffsetsAcrossGroupsTest#aGroupThatHadReadLostRecordsGoesOnWhereTheLossBegins` shows that. 
A member that runs through the recovery has its next commit refused with `ILLEGAL_GENERATION`, if the group's stored offset is among the lost. It then loses its partitions, and asks again (`#aMemberThatRunsThroughALossIsSentBackToTheRecordsThatItHasPassed`).

**Running consumers.** `LeaderEpochs` shows each recovery as one of Kafka's leader epochs, in metadata, batches and committed offsets, and answers `OffsetForLeaderEpoch`. A fetch is fenced by the records that it would get, so no race with the gateway's own knowledge can let one through.
Metadata waits for no quorum, and gives the last recovery that the gateway has heard of. A commit that names its epoch is stored with that.
`OffsetsAcrossGroupsTest#aConsumerThatRunsThroughTheLossAndReconnectsSkipsNothing` and `#norDoesOneThatHasOnlyAskedForItsOffsetOrCommitsALostOneAfterwards` fail without this.
On real processes, librdkafka 2.3 went back from offset 10 to 5, with `assign` and with `subscribe`. kafka-python 2.3 did not: it checks no epoch, and names its last record's in a fetch, so it is never fenced.

A member of such a client is also refused a commit beyond what the recovery has kept, even if its stored offset is sound. That costs its group one rebalance after a recovery that lost nothing.
Where a group has no offset, a note says in which recovery it began. A member's first commit is stored with that, so its next is refused (`#soIsOneWhoseGroupHadNoOffset`).

**What stayed open** was a consumer that checks no epoch, and that assigns itself partitions or never commits (`#norDoesOneThatKnowsNoEpochs`).
We argued that no gateway can mend that. Take a consumer that had read up to 10 on the lost branch, and one whose app seeks to 10 in the new log. Each opens a connection and sends the same bytes.
An answer that stops or rewinds the first does so to the second too, for as long as that offset is kept, and the gateway cannot know how far the lost branch went.

**The fix.** That argument took for granted that Kafka's offsets are the log's. The gateway chooses what it tells its clients, and [now never gives an offset out twice](../offsets-that-jump.md). The two consumers then no longer send the same bytes.
The leader epochs, the refused commits and the notes above are all deleted. `OffsetsAcrossGroupsTest#norDoesOneThatKnowsNoEpochs` demands the records, and `OffsetsAfterALossTest` has the other cases.
The answer about an epoch's end, which was 2^63 − 1 so that it needed no quorum, is now the log's end.
