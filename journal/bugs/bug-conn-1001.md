# CONN-1001: a Java consumer that names its offsets skips records after a recovery with a loss

**Who found it.** A model that tested the clients and had not written them found it, in commit 44449001f.

**Promise.** It breaks K32 and K6. By the guide to recoveries, a group that had read lost records goes on at the first lost offset once it is restarted. NEW-GATEWAY-1 covers only consumers that assign themselves partitions or never commit, and this one does neither.

**How it showed.** A consumer of Kafka's Java client 4.4 subscribed as a member of a group. It committed `new OffsetAndMetadata(record.offset() + 1)` after each poll, and once more before it closed.
An exchange of four members and one group of nodes was backed up at offset 50, and recovered from those backups when the consumer had reached 100. The gateway was restarted, and the consumer was stopped. Its last commit of 100 succeeded.
Then 80 records were published. In both runs the restarted consumer got only the last 30, without an error.

**Control.** When the commits had the records' leader epochs, the group got all 80. So it did when the gateway was not restarted, because that still had the lost commit in memory, and refused the last one.

**Cause, from reading.** `OffsetStore.isCheckedByItsConsumer` is true for every commit of the Java client, even one without an epoch. So `requireNotLost` checks only the stored offset, which the recovery has taken back to 50 too.
The commit of 100 is then stored under the new recovery. By reading, Connect's sinks and Spring Kafka also commit without epochs.

**Fix.** Only a commit that names an epoch counts as checked by its consumer, whatever the client.
That first fix left the script failing. The consumer had joined again and asked for its offset, so it counted as reading the new log, while its app still held the old offset. So a bare commit beyond the end of the log is now stored under the recovery before the last.
A tool's request for all of a group's offsets also no longer counts as a consumer's check.

**Tests.** `OffsetsAcrossGroupsTest#aMembersBareCommitOfALostOffsetDoesNotStand`, and `#norDoesOneBeyondTheEndFromAConsumerThatHasAskedAgain`.

**Cost.** After a recovery that has lost nothing, such a member's first commit of new records fails too, and its group rebalances once. A bare offset does not show which log it is of.

**Once the log has grown again.** A model that [checked the changed tests](../checks/second-checks-of-changed-tests.md) saw that the old offset still stood if the log had reached it. A run showed that: the group went on at 10 in place of 5.
`BareOffsets` now keeps which records of each recovery the gateway has served, and gives a consumer's bare commit the epoch of the record before it. If that was served to nobody, the commit is stored under the recovery of the group's last one. So the group is set back just as before it.
The test is `OffsetsAcrossGroupsTest#norOnceTheLogHasGrownPastItUntilTheNewRecordsAreRead`.

That holds [only for a group whose stored offset is lost](bug-lib-1501.md). If a consumer of such a group seeks past unserved records on purpose, and commits there before it has read one, it is sent back when it next starts.

**Options that were weighed and not built.**

- To refuse such a commit would be louder. But a member that seeks to a quiet partition's end would rebalance at each commit, and lose those of its other partitions.
- To count only the fetches of the committing client ID would stop for good a job whose driver commits what its workers read.
- To refuse the very offset that was lost would fail whenever the lost records are published again, since the log then ends just there.

**What no gateway can know.** Clients fetch ahead of their apps. A member that was served the offsets 5 to 16 and commits 10 sends the same bytes, whether its app has processed five of them or has kept the 10 from the lost log.
`#norFromAMemberWhoseAppHasHadOnlyOneOfThem` is marked as expected to fail. The rule also does not help a group whose commits were lost with the records, as they mostly are in an exchange with one group of nodes. Its old offset looks like a seek on purpose.

**The fix.** All of that was guessing which log a bare offset is of. [Kafka's offsets now say so themselves](../offsets-that-jump.md), and a commit is stored under the recovery that its offset names. `BareOffsets` and the refusals are deleted.
The marked test passes, and so does `OffsetsAfterALossTest#aCommitOfALostOffsetGoesOnWhereTheLossBeginsThoughOthersHaveReadPastIt`, in which the group's commits are lost too.
