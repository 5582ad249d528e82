package org.tallystick.ledger.governance;

import static org.tallystick.ledger.codec.MalformedException.require;

import java.util.List;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.roster.Names;

/**
 * Says which topic a run of partition IDs belongs to, and which group hosts each of them. It never changes, so its proof
 * never goes out of date. A topic that gains partitions would gain another placement.
 *
 * @param firstIndex the index in the topic of the partition whose ID is {@code firstPartition}
 * @param groups they take the run's partitions in turn
 */
public record Placement(String topic, int firstIndex, int firstPartition, int partitionCount, List<Integer> groups)
        implements Encodable {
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

    public static Placement of(Topic created) {
        return new Placement(created.name(), 0, created.firstPartition(), created.partitionCount(), created.groups());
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
        return new Placement(
                in.string(Names.MAX_LENGTH),
                in.u32(),
                in.u32(),
                in.u32(),
                in.list(CreateTopic.MAX_PARTITIONS, ByteReader::u16));
    }

    @Override
    public void write(ByteWriter out) {
        out.string(topic)
                .u32(firstIndex)
                .u32(firstPartition)
                .u32(partitionCount)
                .u32(groups.size());
        groups.forEach(out::u16);
    }
}
