# CONN-1004: Kafka's tool shows no lag in an added partition, and the guide's `--to-current` skips its records

**Who found it.** A model that tested the clients and had not written them found it, in commit 44449001f.

**Promise.** It breaks K29, by which the admin client's lag is right, and K37 and K32, by which a group reads an added partition from its start and skips nothing unawares.

**How it showed.** A group had committed offset 50 in a topic's only partition, and stopped. The topic grew, and 80 records came to the new partition. The app got a new key, and the old one was revoked.
The guide and the gateway's log then tell the operator to look at `kafka-consumer-groups --describe`, and to confirm the offsets with `--reset-offsets --to-current --execute`.
The first showed one partition and a lag of 0. The second, with `--topic`, set the new partition's offset to its end. The group, which had `earliest`, then got none of the 80 records. No fault is needed.

**Control.** When the 80 records came to the first partition, the lag was 80 and the group got them all.

**Cause, from reading.** The tool asks for all of a group's offsets without naming partitions. For that, `OffsetStore.resolve` calls only `withoutLosses`, which lists the stored offsets, and none of the starts that `DoubtedOffsets.resolve` would give a consumer.
Kafka's tool takes the end for the current offset of a partition that is not listed. By reading, the same happens where MirrorMaker has copied no offset, and where a thief has cleared one.

**Fix.** The list has the start that a consumer would be given, in each partition of the topics in which the group has an offset. One method, `DoubtedOffsets.findStarts`, serves both questions.

**Test.** `ResumedOffsetsTest#soHasTheListOfItsOffsets`.

**Cost.** None.
