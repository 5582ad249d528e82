# CONN-1005: a native reader skips the backlog of a group that MirrorMaker has moved, and `tally lag` shows 0

**Who found it.** A model that tested the clients and had not written them found it, in commit 44449001f.

**Promise.** It breaks K43, by which consumers that move skip nothing, C47, by which native readers and Kafka's consumers go on from each other, and C32, by which the lag is right.

**How it showed.** On Kafka's own broker, a group had read all of one partition, and had no offset in the other, which held 200 records. MirrorMaker moved it with the guide's properties.
`tally lag` showed a lag of 0 for that group. `tally subscribe --group` got none of the 200 records, and exited 0 without a warning. It saved the end, so a Kafka consumer with `earliest` got none afterwards either.

**Control.** A Kafka consumer with `latest` that went on in place of the native reader got all 200.

**Cause, from reading.** The fix of KC-1 lies in the gateway's `DoubtedOffsets` alone. `StartFinder`, `GroupPositions.afterResume` and `LagMeter` know of added partitions, but never ask `isMoved`.

**Fix.** Where some of a moved group's offsets in a topic have been copied, `GroupPositions` treats its other partitions like added ones, for readers and for the lag. Where none has, `StartFinder` goes by the same `CopyNotes` as the gateway.

**Test.** `ResumedOffsetsTest#aMovedGroupsLagAndItsNativeReaderHaveThePartitionsWithoutACopiedOffset`.

**Cost.** None.
