package org.tallystick.client.engine.subscribe;

import java.util.Comparator;
import java.util.NavigableMap;
import java.util.NavigableSet;
import org.tallystick.client.model.TopicPartition;

/** One partition, or all of a topic. A subscriber may have 50,000, so a call about some must not have to look at the others. */
public record PartitionScope(String topic, int first, int last) {
    /** In this order, the partitions of any scope lie together. */
    public static final Comparator<TopicPartition> ORDER =
            Comparator.comparing(TopicPartition::topic).thenComparingInt(TopicPartition::partition);

    public static PartitionScope of(String topic) {
        return new PartitionScope(topic, 0, Integer.MAX_VALUE);
    }

    public static PartitionScope of(TopicPartition partition) {
        return new PartitionScope(partition.topic(), partition.partition(), partition.partition());
    }

    public boolean holds(TopicPartition partition) {
        return first <= partition.partition() && partition.partition() <= last && topic.equals(partition.topic());
    }

    /** A view of a map in {@link #ORDER}. */
    public <V> NavigableMap<TopicPartition, V> in(NavigableMap<TopicPartition, V> all) {
        return all.subMap(new TopicPartition(topic, first), true, new TopicPartition(topic, last), true);
    }

    /** The same for a set. */
    public NavigableSet<TopicPartition> in(NavigableSet<TopicPartition> all) {
        return all.subSet(new TopicPartition(topic, first), true, new TopicPartition(topic, last), true);
    }
}
