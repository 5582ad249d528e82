# A recovery could not use a backup whose cold history had been trimmed since

It was found by reading, and was in no release.

**How it showed.** A backup of a data folder has the trim point of its day, and the object store has since deleted the segments that follow it. `supply` stopped at that hole, so a
lone backup lost the whole partition, also what had not expired. With three backups nothing was supplied, since they were the floor. The empty nodes could then never catch up, and the partition stayed halted.

**Cause.** A log may begin only at a certified trim point, and the proof of the later one was lost with the disks.

**Fix.**

- Before it deletes a segment, `ColdAudit` has the trim point, its proof and the first range after it in the store, and has read them back.
- If a folder lacks batches below such a point, `supply` begins there. If the point lies beyond the folder's end, the stored range is supplied, so no expired offset is used again. The planner is unchanged, since any member could always supply that.
- `enact` moves the folder's own start there. The node is then like one that has jumped, so it serves its peers and expects the same checkpoints as they do.
- Readers refuse a trim point whose checkpoint the recovery has lost. So a node that lacks marks after a recovery now asks for a new checkpoint, which an idle partition would never have made.

To supply from any checkpoint that survives would have needed no new object. But a liar could then make empty nodes skip messages that have not expired. To look for the proof in later segments fails where those were never uploaded.

**Tests.** `BackupWithColdHistoryTest` recovers from one, three and seven backups, with part or all of them expired. It also restores a single node, which was always sound.
`ColdFolderTest#noSegmentIsDeletedUntilItsTrimPointHasBeenReadBack` covers the order.

**The simulator had hidden it,** by putting a backup's deleted objects back. It also emptied the store of any machine with rot, and ended an outage before every command.
It now undoes only rot, and reports run during outages. `RetentionAudit` lets the log take over a trim point to which q − f honest nodes have jumped, as the protocol always has.

**Cost.** A trimmed partition keeps one more object, and has one more listing an hour. `supply` and `enact` list once for each partition.
In a group that has ever recovered, a node that catches up from a trim point may cause one more checkpoint there.

**Limits,** from reading the code. [A later reading](../checks/reading-cold-history.md) showed all three to be real, found more, and moved the fix from `supply` and `enact` to `report`.

- A restored node keeps its older start if it only follows the recovery, or if its stored trim point lies beyond its end and a peer's does not. It cannot serve the hole, and may refuse its peers' checkpoints, until the log has been trimmed past it. More than f such nodes could stall the partition.
- If the trim point is exactly a lone backup's head, a lock of that backup which outranks the stored range is listed as a loss.
- A trim point from after a change of the roster is of no use if the members go back to the roster before it.
