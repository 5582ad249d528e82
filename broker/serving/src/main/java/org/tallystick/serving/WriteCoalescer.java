package org.tallystick.serving;

import java.util.ArrayDeque;
import org.tallystick.ledger.rate.TokenBucket;

/**
 * Decides when a shard writes its live deliveries. A write costs both ends far more than the delivery in it. A wave of certificates is written
 * at once. Only beyond a budget of writes does a subscriber gather deliveries: for a moment after its last write, and for longer while the
 * exchange's own queues are long. Then processors are short, and the writes saved win back more time than the wait costs.
 */
final class WriteCoalescer {
    /** The budget, which is a few percent of a core. */
    private static final int WRITES_PER_SECOND = 2_000;
    /** Enough for one message to reach many subscribers at once. */
    static final int BURST_WRITES = 256;

    /** Those that fall due within this time share one waking of the thread. */
    private static final long TICK_MICROS = 2 * NodeDurations.TURN_MICROS;

    private final Shard shard;
    private final ArrayDeque<Session> waiting = new ArrayDeque<>();
    private final Runnable tick = this::onTick;
    private final TokenBucket budget = new TokenBucket(() -> 1_000_000 / WRITES_PER_SECOND, BURST_WRITES);
    private boolean isTickSet;

    WriteCoalescer(Shard shard) {
        this.shard = shard;
    }

    /** The session has begun to gather deliveries. */
    void add(Session session) {
        if (!session.awaitsWrite) {
            session.awaitsWrite = true;
            session.awaitsWriteSinceMicros = shard.nowMicros;
            waiting.add(session);
        }
    }

    void writeWhatIsDue() {
        if (waiting.isEmpty()) {
            return;
        }
        long now = shard.nowMicros;
        long holdMicros = Math.min(
                (shard.admission.queueMicros() - NodeDurations.FLOOD_QUEUE_MICROS) / 3,
                NodeDurations.MAX_GATHER_MICROS);
        for (int left = waiting.size(); left > 0; left--) {
            Session next = waiting.remove();
            long dueMicros = Math.max(
                    next.writtenAtMicros + NodeDurations.MIN_GATHER_MICROS, next.awaitsWriteSinceMicros + holdMicros);
            if (budget.trySpend(now) || dueMicros < now + TICK_MICROS) {
                next.awaitsWrite = false;
                next.writtenAtMicros = now;
                next.sendGathered();
            } else {
                waiting.add(next);
                setTick();
            }
        }
    }

    private void setTick() {
        if (!isTickSet) {
            isTickSet = true;
            shard.thread.schedule(TICK_MICROS, tick);
        }
    }

    private void onTick() {
        isTickSet = false;
        shard.readClock();
        writeWhatIsDue();
        shard.settle();
    }
}
