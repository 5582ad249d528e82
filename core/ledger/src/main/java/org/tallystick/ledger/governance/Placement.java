package org.tallystick.ledger.governance;

import static org.tallystick.ledger.codec.MalformedException.require;

import java.util.List;
import java.util.stream.IntStream;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.roster.Names;

/**
 * Says which topic a run of partition IDs belongs to, and which group hosts each of them. It never changes, so its proof
 * never goes out of date. A topic that grows gains another placement.
 *
 * @param firstIndex the index in the topic of the partition whose ID is {@code firstPartition}
 * @param groups they take the run's partitions in turn
 */
public record Placement(
        String topic, int firstIndex, int firstPartition, int partitionCount, List<Integer> groups, boolean isEncrypted)
        implements Encodable {
    /** Added to the first index, so that a plain topic's leaf is as it was at level 1. */
    private static final int ENCRYPTED = 1 << 30;

    public Placement {
        Names.require(topic);
        groups = List.copyOf(groups);
        require(
                firstPartition > Catalog.GOVERNANCE_PARTITION
                        && firstIndex >= 0
                        && (long) firstIndex + partitionCount <= CreateTopic.MAX_PARTITIONS
                        && !groups.isEmpty()
                        && groups.size() <= partitionCount,
                "a placement's numbers are out of range");
    }

    /** Of a plain topic. */
    public Placement(String topic, int firstIndex, int firstPartition, int partitionCount, List<Integer> groups) {
        this(topic, firstIndex, firstPartition, partitionCount, groups, false);
    }

    Placement startingAt(int partition) {
        return new Placement(topic, firstIndex, partition, partitionCount, groups, isEncrypted);
    }

    /** How many partitions the topic has with this placement and those before it. */
    public int endIndex() {
        return firstIndex + partitionCount;
    }

    /** The exchange-wide IDs of all its partitions. */
    public IntStream partitions() {
        return IntStream.range(firstPartition, firstPartition + partitionCount);
    }

    /** The IDs of those that a group hosts. */
    public IntStream partitionsIn(int group) {
        int first = groups.indexOf(group);
        return first < 0
                ? IntStream.empty()
                : IntStream.iterate(firstPartition + first, this::covers, id -> id + groups.size());
    }

    public int countIn(int group) {
        int first = groups.indexOf(group);
        return first < 0 ? 0 : (partitionCount - first + groups.size() - 1) / groups.size();
    }

    public boolean covers(int partition) {
        return partition >= firstPartition && partition - firstPartition < partitionCount;
    }

    /** The index in the topic of a partition that this {@linkplain #covers covers}. */
    public int indexOf(int partition) {
        return firstIndex + (partition - firstPartition);
    }

    /** The group that hosts a partition that this {@linkplain #covers covers}. */
    public int groupOf(int partition) {
        return groups.get((partition - firstPartition) % groups.size());
    }

    public static Placement read(ByteReader in) {
        String topic = in.string(Names.MAX_LENGTH);
        int index = in.u32();
        return new Placement(
                topic,
                index & ~ENCRYPTED,
                in.u32(),
                in.u32(),
                in.list(CreateTopic.MAX_PARTITIONS, ByteReader::u16),
                (index & ENCRYPTED) != 0);
    }

    @Override
    public void write(ByteWriter out) {
        out.string(topic)
                .u32(isEncrypted ? firstIndex | ENCRYPTED : firstIndex)
                .u32(firstPartition)
                .u32(partitionCount)
                .u32(groups.size());
        groups.forEach(out::u16);
    }
}
