package org.tallystick.serving;

import java.util.ArrayDeque;
import org.tallystick.ledger.rate.TokenBucket;

/**
 * Decides when a shard writes its live deliveries. A write costs both ends far more than the delivery in it. While a
 * shard writes little, each goes out at once. Beyond a budget of writes, subscribers queue for their turn and gather
 * deliveries meanwhile. How long one may wait grows with the exchange's own queues: then processors are short, and the
 * writes saved win back more time than the wait costs.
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
                NodeDurations.MIN_GATHER_MICROS + shard.admission.queueMicros() / 3, NodeDurations.MAX_GATHER_MICROS);
        for (Session next; (next = waiting.peek()) != null; waiting.remove()) {
            if (!budget.trySpend(now) && next.awaitsWriteSinceMicros + holdMicros >= now + TICK_MICROS) {
                setTick();
                return;
            }

            next.awaitsWrite = false;
            next.sendGathered();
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
