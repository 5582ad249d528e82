package org.tallystick.serving;

import java.util.ArrayDeque;
import java.util.Collection;
import org.tallystick.ledger.wire.ToClient;

/** Tells a shard's clients that the node is leaving, a few at a time, so that their handshakes do not swamp the others. */
final class ShutdownNotice {
    private static final int MOST_STEPS = 200;

    private final Shard shard;
    private final ArrayDeque<Session> untold;
    private final int perStep;

    ShutdownNotice(Shard shard, Collection<Session> sessions) {
        this.shard = shard;
        this.untold = new ArrayDeque<>(sessions);
        this.perStep = Math.ceilDiv(sessions.size(), MOST_STEPS);
    }

    /** The longest that it takes to tell so many. */
    static long microsFor(long connections) {
        return NodeDurations.STEP_MICROS * Math.min(connections, MOST_STEPS);
    }

    void step() {
        for (int i = 0; i < perStep && !untold.isEmpty(); i++) {
            untold.remove().send(new ToClient.Leaving());
        }
        shard.settle();
        if (!untold.isEmpty()) {
            shard.thread.schedule(NodeDurations.STEP_MICROS, this::step);
        }
    }
}
