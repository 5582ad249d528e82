package org.tallystick.ledger.governance;

import java.util.List;
import java.util.Objects;

/** Where a topic's partitions are, which is all that publishing and reading need. Its placements prove that without a replay. */
public interface TopicLayout {
    /** That of its creation, and then one for each time that it has grown. */
    List<Placement> placements();

    default String name() {
        return placements().get(0).topic();
    }

    /** The ID of its partition 0. It tells the topic from another of that name, which a recovery may have lost. */
    default int firstPartition() {
        return placements().get(0).firstPartition();
    }

    default int partitionCount() {
        return lastPlacement().endIndex();
    }

    /** How many partitions it was created with. */
    default int firstPartitionCount() {
        return placements().get(0).partitionCount();
    }

    /** Those that host any of its partitions. */
    default List<Integer> groups() {
        return placements().size() == 1
                ? placements().get(0).groups()
                : placements().stream()
                        .flatMap(placement -> placement.groups().stream())
                        .distinct()
                        .toList();
    }

    default boolean isEncrypted() {
        return placements().get(0).isEncrypted();
    }

    default Placement lastPlacement() {
        return placements().get(placements().size() - 1);
    }

    /** The one that holds the topic's partition {@code index}. */
    default Placement placementOf(int index) {
        Objects.checkIndex(index, partitionCount());
        int place = 0;
        while (index >= placements().get(place).endIndex()) {
            place++;
        }
        return placements().get(place);
    }

    /** The group that hosts the topic's partition {@code index}. */
    default int groupOf(int index) {
        return placementOf(index).groupOf(partitionId(index));
    }

    /** The exchange-wide ID of the topic's partition {@code index}. */
    default int partitionId(int index) {
        Placement placement = placementOf(index);
        return placement.firstPartition() + (index - placement.firstIndex());
    }

    /** The index in the topic of the partition with this ID, or -1 if it has none such. */
    default int indexOf(int partition) {
        for (Placement placement : placements()) {
            if (placement.covers(partition)) {
                return placement.indexOf(partition);
            }
        }
        return -1;
    }

    /** True if it is that layout, or what that has grown into. */
    default boolean startsWith(TopicLayout earlier) {
        int count = earlier.placements().size();
        return count <= placements().size() && placements().subList(0, count).equals(earlier.placements());
    }

    /** The same topic, with whatever else is known of it, and these placements. */
    TopicLayout withPlacements(List<Placement> placements);

    /** A layout and no more. */
    record Bare(List<Placement> placements) implements TopicLayout {
        public Bare {
            placements = List.copyOf(placements);
        }

        @Override
        public Bare withPlacements(List<Placement> others) {
            return new Bare(others);
        }
    }
}
