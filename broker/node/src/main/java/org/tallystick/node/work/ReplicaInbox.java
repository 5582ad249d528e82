package org.tallystick.node.work;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.Replica;
import org.tallystick.consensus.message.Lane;
import org.tallystick.serving.NodeDurations;

/**
 * What one source has waiting for the replica's thread. Any thread may add to it. It does not bound itself: its source
 * does, by refusing or by no longer reading.
 */
public final class ReplicaInbox implements ReplicaQueue {
    /** What each inbox may use of one turn, on average. */
    static final long SHARE_NANOS = 1_000 * NodeDurations.TURN_MICROS / 4;

    /** Beyond this an inbox owes only processor time, because a collector's pause falls on whichever input was running. */
    private static final long MAX_DEBT_NANOS = 8 * SHARE_NANOS;

    /** Null unless its source is a peer. */
    final @Nullable Lane lane;

    private final Queue<Consumer<Replica>> inputs = new ConcurrentLinkedQueue<>();
    private final ReplicaThread thread;
    private final Runnable whenEmpty;
    private final LongSupplier nanos;
    private final ProcessorTime processor;
    private long creditNanos;

    ReplicaInbox(
            @Nullable Lane lane,
            ReplicaThread thread,
            Runnable whenEmpty,
            LongSupplier nanos,
            ProcessorTime processor) {
        this.processor = processor;
        this.lane = lane;
        this.nanos = nanos;
        this.thread = thread;
        this.whenEmpty = whenEmpty;
    }

    @Override
    public void add(Consumer<Replica> input) {
        inputs.add(input);
        thread.onInput(true);
    }

    @Override
    public void addWithoutHurry(Consumer<Replica> input) {
        inputs.add(input);
        thread.onInput(false);
    }

    /** Drops all that waits. The inbox is then reported as emptied, as if the replica had taken it. */
    public void clear() {
        inputs.clear();
        add(_ -> {});
    }

    boolean isEmpty() {
        return inputs.isEmpty();
    }

    /** Deficit round robin by time, so that a source gains nothing by sending costlier messages. Returns true if its share did not suffice. */
    boolean takeShare(Replica replica, long shareNanos) {
        creditNanos = Math.min(SHARE_NANOS, creditNanos + shareNanos);
        if (inputs.isEmpty()) {
            return false;
        }
        long start = nanos.getAsLong();
        long usedNanos = 0;
        for (Consumer<Replica> input; usedNanos < creditNanos && (input = inputs.poll()) != null; ) {
            input.accept(replica);
            usedNanos = nanos.getAsLong() - start;
        }
        long leftNanos = creditNanos - usedNanos;
        if (usedNanos > 0 && leftNanos < -MAX_DEBT_NANOS) {
            leftNanos = Math.min(-MAX_DEBT_NANOS, creditNanos - Math.min(usedNanos, processor.lapNanos()));
        }
        creditNanos = leftNanos;
        if (inputs.isEmpty()) {
            whenEmpty.run();
            return false;
        }
        return creditNanos <= 0;
    }
}
