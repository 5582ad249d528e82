package org.tallystick.client.model;

import java.util.OptionalLong;

/**
 * Where one app's group stands in one partition.
 *
 * @param nextOffset where it would go on, by what it last saved
 * @param endOffset empty if no quorum showed it, as when the asking app may not read the topic
 */
public record GroupLag(String app, String group, TopicPartition partition, long nextOffset, OptionalLong endOffset) {
    /** How many messages lie beyond its position. */
    public OptionalLong messages() {
        return endOffset.stream().map(end -> Math.max(0, end - nextOffset)).findFirst();
    }
}
