package org.tallystick.client.model;

import java.util.Objects;

/** One partition of a topic. Partitions count from 0 within their topic. */
public record TopicPartition(String topic, int partition) {
    public TopicPartition {
        Objects.requireNonNull(topic, "The topic is null");
        if (partition < 0) {
            throw new IllegalArgumentException("Partitions count from 0, but " + partition + " was given");
        }
    }

    @Override
    public String toString() {
        return topic + "-" + partition;
    }
}
