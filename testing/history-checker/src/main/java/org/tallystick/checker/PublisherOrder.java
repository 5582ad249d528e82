package org.tallystick.checker;

import java.util.HashMap;
import java.util.Map;
import org.tallystick.checker.history.ObservedMessage;

/**
 * Walks a log by offset and checks that each publisher's messages come once each, numbered 0, 1, 2 and so on. Only one
 * that its publisher has given up may be missing.
 */
final class PublisherOrder {
    private static final class Trail {
        final Map<Long, ObservedMessage> bySequence = new HashMap<>();
        long nextSequence;
        long lastOffset = -1;
    }

    private final VerdictBuilder verdictBuilder;
    private final Publications publications;
    private final Map<Long, Trail> trails = new HashMap<>();
    private long nextOffset;
    private long lastUnknownOffset = -1;

    PublisherOrder(VerdictBuilder verdictBuilder, Publications publications) {
        this.verdictBuilder = verdictBuilder;
        this.publications = publications;
    }

    void next(ObservedMessage message, long offset) {
        if (offset != nextOffset) {
            lastUnknownOffset = offset - 1;
        }
        nextOffset = offset + 1;

        Trail trail = trails.computeIfAbsent(message.publisher(), publisher -> new Trail());
        ObservedMessage earlier = trail.bySequence.putIfAbsent(message.sequence(), message);
        if (earlier != null) {
            verdictBuilder.report(
                    earlier.equals(message) ? Violation.DUPLICATE : Violation.SEQUENCE_REUSED,
                    () -> "%s is at offset %d, after %s".formatted(message, offset, earlier));
            return;
        }
        while (trail.nextSequence < message.sequence()
                && publications.wasGivenUp(message.publisher(), trail.nextSequence)) {
            trail.nextSequence++;
        }
        // Sequence numbers that seem skipped may lie at offsets that no client saw.
        boolean maySkip = lastUnknownOffset > trail.lastOffset;
        long expected = trail.nextSequence;
        if (message.sequence() < expected || (message.sequence() > expected && !maySkip)) {
            verdictBuilder.report(
                    Violation.ORDER_BROKEN,
                    () -> "%s is at offset %d, where sequence number %d was next".formatted(message, offset, expected));
        }
        trail.nextSequence = Math.max(expected, message.sequence() + 1);
        trail.lastOffset = offset;
    }
}
