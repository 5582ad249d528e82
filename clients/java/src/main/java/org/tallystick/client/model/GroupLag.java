package org.tallystick.client.model;

import java.util.List;
import java.util.OptionalLong;

/**
 * Where one app's group stands in one partition.
 *
 * @param nextOffset where it would go on, by what it last saved
 * @param endOffset empty if no quorum showed it, as when the asking app may not read the topic
 * @param isDiverged whether its position is not in the log: it lies beyond the end, or a recovery has lost messages before it
 */
public record GroupLag(
        String app,
        String group,
        TopicPartition partition,
        long nextOffset,
        OptionalLong endOffset,
        boolean isDiverged) {
    /** One that is not known to have diverged. */
    public GroupLag(String app, String group, TopicPartition partition, long nextOffset, OptionalLong endOffset) {
        this(app, group, partition, nextOffset, endOffset, false);
    }

    /** How many messages lie beyond its position. Empty if the end is not known, or it has diverged. */
    public OptionalLong messages() {
        return isDiverged
                ? OptionalLong.empty()
                : endOffset.stream().map(end -> Math.max(0, end - nextOffset)).findFirst();
    }

    /** Empty if any of them is. */
    public static OptionalLong total(List<GroupLag> lags) {
        return lags.stream().anyMatch(lag -> lag.messages().isEmpty())
                ? OptionalLong.empty()
                : OptionalLong.of(lags.stream()
                        .mapToLong(lag -> lag.messages().orElseThrow())
                        .sum());
    }
}
