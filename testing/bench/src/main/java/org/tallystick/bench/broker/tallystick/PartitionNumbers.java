package org.tallystick.bench.broker.tallystick;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.tallystick.bench.broker.TopicSpec;
import org.tallystick.client.model.TopicPartition;

/** Translates between the runner's numbers for partitions and the library's names. */
final class PartitionNumbers {
    private final List<TopicPartition> named = new ArrayList<>();
    private final Map<String, Integer> firstOfTopic = new HashMap<>();

    PartitionNumbers(List<TopicSpec> topics) {
        for (TopicSpec topic : topics) {
            firstOfTopic.put(topic.name(), topic.firstPartition());
            IntStream.range(0, topic.partitions()).forEach(index -> named.add(new TopicPartition(topic.name(), index)));
        }
    }

    TopicPartition name(int partition) {
        return named.get(partition);
    }

    int number(TopicPartition name) {
        return Objects.requireNonNull(firstOfTopic.get(name.topic())) + name.partition();
    }
}
