package org.tallystick.ledger.governance;

import java.util.List;
import java.util.Objects;

/** What never changes about a topic, which is all that publishing and reading need. A {@link Placement} proves it without a replay. */
public interface TopicLayout {
    String name();

    int firstPartition();

    int partitionCount();

    /** Those that host it, which take its partitions in turn. */
    List<Integer> groups();

    boolean isEncrypted();

    /** The group that hosts the topic's partition {@code index}. */
    default int groupOf(int index) {
        return groups().get(Objects.checkIndex(index, partitionCount()) % groups().size());
    }

    /** The exchange-wide ID of the topic's partition {@code index}. */
    default int partitionId(int index) {
        return firstPartition() + Objects.checkIndex(index, partitionCount());
    }

    /** A layout and no more, so two are equal if they describe the same topic. */
    record Bare(String name, int firstPartition, int partitionCount, List<Integer> groups, boolean isEncrypted)
            implements TopicLayout {
        public static Bare of(TopicLayout topic) {
            return new Bare(
                    topic.name(), topic.firstPartition(), topic.partitionCount(), topic.groups(), topic.isEncrypted());
        }

        /** For a topic's first placement. */
        public static Bare of(Placement first) {
            return new Bare(
                    first.topic(), first.firstPartition(), first.partitionCount(), first.groups(), first.isEncrypted());
        }
    }
}
