package org.tallystick.client.model;

/**
 * What a partition holds, by the newest proofs that its members gave.
 *
 * @param start the trim point: the position before the oldest message that is kept
 * @param end the position after the newest message
 * @param possiblyStale fewer than a quorum answered, so the log may go on beyond {@code end}, or be trimmed beyond {@code start}
 */
public record LogSpan(Position start, Position end, boolean possiblyStale) {
    public boolean holds(long offset) {
        return offset >= start.nextOffset() && offset < end.nextOffset();
    }
}
