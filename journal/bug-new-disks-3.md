# NEW-DISKS-3: a lying leader could push records out of a size limit with empty checkpoints

**How it showed.** A partition with no limit by age and one of 100,000 bytes had a third of that in records. Its leader made a checkpoint every minute, and within ten hours records were trimmed. The leader needs no right to publish there.

**Cause.** Since [KN-5](bug-kn-5.md), voters accept any checkpoint that is a minute past the last, and the size limit counted all batches.

**Fix.** A checkpoint that covers no new record counts towards no size limit. Each mark has the size of those that came after it, so a replica that began at a trim point has the same figures.

**Tests.** `LogSummaryTest#checkpointsThatCoverNothingPushNoRecordOutOfASizeLimit`, and `#replicasAgreeWhateverTheRetentionsDatesAndCheckpointsWereAndWhereverTheyBegan`.

**Cost.** A rule of the protocol changed, and a mark has 8 more bytes. A size limit no longer bounds such checkpoints, which take under 1 MB a day in a partition and are charged to nobody, as under any limit by age.
