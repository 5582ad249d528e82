# CONN-1002: a group skips new records in silence after a recovery has lost its positions

**Who found it.** A model that tested the clients and had not written them found it, in commit 44449001f.

**Promise.** It breaks K32, by which a group that may have lost its offset starts at the partition's start. It also breaks C41, by which a reader that returns skips nothing, or else fails. The skipped records were acknowledged after the recovery, and are in the log.

**How it showed.** An exchange of four members and one group of nodes was backed up. A librdkafka group with `latest` and `tally subscribe --group` then began, read records, stored their positions and stopped.
All nodes were lost and recovered from the backups, as the guide says. Then 80 records were published, and the gateway and both readers were restarted.
In both runs, each reader got none of the 80. The command exited 0 without a warning, and the gateway logged nothing about that group.

**Control.** When the readers began before the backups were taken, each got all 80.

**Cause, from reading.** The recovery takes the registers back too, so the group looks new. `GroupPositions.warningsAbout` knows of expiry and of revoked keys, but not that the registers' nodes have been recovered.
So `DoubtedOffsets` answers that there is no offset, and `StartFinder` takes the end. By reading, the same holds for an old group in any partition whose first commit is newer than the backups.

**Fix.** `RecoveredRegisters` tells whether the nodes of the member's registers have had a recovery, or group 0 has had one that may have lost their topic. It counts until its plan has been in the governance log for 30 days.
Meanwhile a Kafka group without an offset is given the start. A native reader without a position that is to start at the end fails with `POSITION_EXPIRED`, unless the partition is empty.

**Why new groups pay too.** A group whose only writes are lost leaves nothing behind, and asks just as a new one does. A plan lists only the losses of which somebody has kept proof, so a recovery that shows none counts as well.

**Test.** `LostPositionsTest`.

**Cost.** For 30 days after such a recovery, new Kafka groups read from the start whatever `auto.offset.reset` says, and new native readers must name a start other than the end. Each first start asks a quorum one more question.
