package org.tallystick.client.model;

/**
 * What a partition holds, and how it is numbered for Kafka's clients.
 *
 * @param end Kafka's offset just behind the last record, so that a consumer which has read that has no lag
 */
public record KafkaSpan(LogSpan inTheLog, KafkaOffsets offsets, long end) {
    /** Where in the log a consumer goes on from one of Kafka's offsets. The offset means something only if it is found. */
    public record Place(KafkaSpan span, Outcome outcome, long offset) {}

    public enum Outcome {
        FOUND,
        EXPIRED,
        NOT_REACHED,

        /** A later recovery has undone the one that marks the offset. It may have brought back records with lower offsets, which the consumer has not read. */
        UNDONE
    }

    public boolean possiblyStale() {
        return inTheLog.possiblyStale();
    }

    public KafkaSpan unconfirmed() {
        return new KafkaSpan(new LogSpan(inTheLog.start(), inTheLog.end(), true), offsets, end);
    }
}
