package org.tallystick.client.model;

import java.util.List;
import java.util.stream.Collectors;

/** Says that a reader, or a Kafka consumer group, may not go on where it left off in some partitions. */
public record PositionWarning(Reason reason, List<TopicPartition> partitions) {
    private static final int MOST_NAMED = 5;

    public enum Reason {
        /** They have no position, and any that they had has expired. */
        EXPIRED,
        /** A key that has since been revoked saved their positions last, or could have changed or cleared them afterwards. */
        REVOKED_KEY,
        /** The offsets that Kafka's clients have committed there lie beyond the end of the log, or among messages that a recovery has lost. */
        NOT_IN_THE_LOG,
        /** They have no position, and a recent recovery of the registers' nodes may have lost one. */
        RECOVERY
    }

    public PositionWarning {
        partitions = List.copyOf(partitions);
    }

    @Override
    public String toString() {
        String names = partitions.stream()
                        .limit(MOST_NAMED)
                        .map(TopicPartition::toString)
                        .collect(Collectors.joining(", "))
                + (partitions.size() > MOST_NAMED ? " and " + (partitions.size() - MOST_NAMED) + " more" : "");
        return switch (reason) {
            case EXPIRED ->
                "No position is saved in " + names + ". Any that the group had there has expired, because it was"
                        + " not used for too long. A start at the end skips what has been published since.";
            case REVOKED_KEY ->
                "The position in " + names + ", or the lack of one, was last saved under a key that has since been"
                        + " revoked. If that key was stolen, the thief may have cleared it, or moved it past unread messages."
                        + " Compare it with what the app has processed.";
            case RECOVERY ->
                "No position is saved in " + names + ". Unless the group is new there, a recovery has lost its"
                        + " position. A start at the end skips what has been published since.";
            case NOT_IN_THE_LOG ->
                "The offset that was committed in " + names
                        + " lies beyond the end of the log, or a recovery has lost messages before it."
                        + " Going on from it would skip the messages below it.";
        };
    }
}
