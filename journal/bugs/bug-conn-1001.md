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
