# OUT-7: a new group replayed records from before its time

**Who found it.** A model that tested this part and had not written it.

**How it showed.** A group with `latest` was founded after a growth, committed in one partition, restarted, and got 1,000 old records of the other. That is the second half of KC-14.

**Cause.** The lack of an offset in an added partition was taken to show that the group is older than it.

**Fix.** The gateway notes the count of partitions when a group first asks for its offsets in a topic, and [stores it with the commits](../facts-beside-an-offset.md). Only later partitions are read from their start.

**Tests.** `ResumedOffsetsTest#onlyAPartitionThatWasAddedAfterTheGroupBeganIsReadFromItsStart`.

**Cost.** A group without that fact still reads such a partition from its start: one from an earlier release, one that began by a reset, or [one that began at any but the app's first gateway](bug-lib-507.md). That is still open, and `ResumedOffsetsTest#norIsOneThatBeginsThereTakenForOld` shows it.
