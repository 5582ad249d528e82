# NEW-PROGRESS-2: one liar could push records out of a topic with a size limit, with no right to publish there

**How it showed.** In a review of [KN-5](bug-kn-5.md). A node sent `CheckpointsWanted` for an idle partition with a limit of 1 KiB. Within six minutes its only record, of one byte, had been trimmed.

**Cause.** Since that fix any node can have a checkpoint made each minute, and checkpoints counted towards the size limit. So a liar could use up about half a megabyte of any partition's limit each day, also where its apps may not publish.

**Fix.** A snapshot's `totalBytes`, by which the limit is judged, counts only batches of records. The simulator's `RetentionAudit` counts the same way, which makes its check for early trims stricter.

**Test.** `UnaskedCheckpointsTest`.

**Cost.** The meaning of `totalBytes` has changed, so all nodes must run the same version. A partition holds its size limit in records, and their checkpoints besides.
A liar's checkpoints stay until the records before them are trimmed, and are charged to nobody.

**Second reading.** The same bug was found independently, and `LogSummaryTest#checkpointsThatCoverNothingPushNoRecordOutOfASizeLimit` failed before this fix.
