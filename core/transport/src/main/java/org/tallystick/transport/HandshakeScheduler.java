package org.tallystick.transport;

import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Shares out one loop's time for callers' handshakes, which anyone can ask for. Handshakes and open connections take turns,
 * so a flood gets at most half of a busy loop. Within that half the origins take turns, so a flood from a few addresses
 * keeps only its own callers waiting. Each socket has one step waiting at most. Runs on the loop.
 */
final class HandshakeScheduler {
    private static final long MIN_TURN_NANOS = 2_000_000;
    private static final long MAX_TURN_NANOS = 50_000_000;

    private final Loop loop;
    private final Map<SourceAddress, ArrayDeque<Runnable>> waiting = new LinkedHashMap<>();
    private long leftNanos = MIN_TURN_NANOS;
    private long turnEndedNanos;
    private boolean isNextTurnSet;

    HandshakeScheduler(Loop loop) {
        this.loop = loop;
    }

    /** Whether {@link #run} may be called now, rather than {@link #await}. */
    boolean hasTimeNow() {
        return waiting.isEmpty() && leftNanos > 0;
    }

    void run(Runnable step) {
        long startNanos = System.nanoTime();
        step.run();
        turnEndedNanos = System.nanoTime();
        leftNanos -= turnEndedNanos - startNanos;
        setNextTurn();
    }

    /** @param hasBegun such a handshake goes before its origin's new ones, or in a crowd all would finish late */
    void await(SourceAddress source, boolean hasBegun, Runnable step) {
        ArrayDeque<Runnable> steps = waiting.computeIfAbsent(source, key -> new ArrayDeque<>());
        if (hasBegun) {
            steps.addFirst(step);
        } else {
            steps.addLast(step);
        }
        setNextTurn();
    }

    private void setNextTurn() {
        if (!isNextTurnSet) {
            isNextTurnSet = true;
            // A timer, unlike a plain task, waits until the loop has polled its other connections.
            loop.schedule(this::takeTurn, 1);
            loop.stayAwake();
        }
    }

    private void takeTurn() {
        isNextTurnSet = false;
        leftNanos = Math.min(MAX_TURN_NANOS, Math.max(MIN_TURN_NANOS, System.nanoTime() - turnEndedNanos));
        while (leftNanos > 0 && !waiting.isEmpty()) {
            run(nextStep());
        }
    }

    private Runnable nextStep() {
        Iterator<Map.Entry<SourceAddress, ArrayDeque<Runnable>>> origins =
                waiting.entrySet().iterator();
        Map.Entry<SourceAddress, ArrayDeque<Runnable>> first = origins.next();
        origins.remove();
        Runnable step = first.getValue().remove();
        if (!first.getValue().isEmpty()) {
            waiting.put(first.getKey(), first.getValue());
        }
        return step;
    }
}
