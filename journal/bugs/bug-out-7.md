# OUT-7: a new group replayed records from before its time

**Who found it.** A model that tested this part and had not written it.

**How it showed.** A group with `latest` was founded after a growth, committed in one partition, restarted, and got 1,000 old records of the other. That is the second half of KC-14.

**Cause.** The lack of an offset in an added partition was taken to show that the group is older than it.

**Fix.** The gateway notes the count of partitions when a group first asks for its offsets in a topic, and [stores it with the commits](../facts-beside-an-offset.md). Only later partitions are read from their start.

**Tests.** `ResumedOffsetsTest#onlyAPartitionThatWasAddedAfterTheGroupBeganIsReadFromItsStart`.

**The rest.** The count was only in memory until the first commit, so [only an app's first gateway could note it](bug-lib-507.md). It is now stored as a `TableNote` before the group gets its answer.
`ResumedOffsetsTest#norIsOneThatBeginsThereTakenForOld` fails without that, and `TableNoteTest` has the bounds.

**Cost.** A group's first start in a topic takes a write. A group that began under an earlier release, or that commits without ever having asked, may be older than the partition, and so reads it from its start.
