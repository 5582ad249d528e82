package org.tallystick.gateway.app;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Whether an app still hears from a quorum of one group. To a subscriber a silent line looks like an idle partition, so without that
 * nothing shows where the log ends. One question serves all of the app's consumers and partitions there. Thread-safe.
 */
public final class QuorumContact {
    private static final long LASTS_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final long QUESTION_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final LongSupplier clockNanos;
    private long heardAtNanos;
    private long lapseEndedAtNanos;
    private long askedAtNanos;
    private CompletableFuture<?> question = CompletableFuture.completedFuture(null);

    QuorumContact(LongSupplier clockNanos) {
        this.clockNanos = clockNanos;
        this.heardAtNanos = clockNanos.getAsLong();
        this.lapseEndedAtNanos = heardAtNanos;
        this.askedAtNanos = heardAtNanos;
    }

    public synchronized void onQuorumHeard() {
        lapseEndedAtNanos = lastLapsedAtNanos();
        heardAtNanos = clockNanos.getAsLong();
    }

    public synchronized boolean hasLapsed() {
        return clockNanos.getAsLong() - heardAtNanos > LASTS_NANOS;
    }

    /** The last moment at which the log may have been growing unseen. */
    public synchronized long lastLapsedAtNanos() {
        return hasLapsed() ? clockNanos.getAsLong() : lapseEndedAtNanos;
    }

    /** Call it every second. It asks unless a question is open or has just been asked. */
    public synchronized void keepUp(Supplier<CompletableFuture<?>> ask) {
        if (question.isDone() && clockNanos.getAsLong() - askedAtNanos >= QUESTION_GAP_NANOS) {
            askedAtNanos = clockNanos.getAsLong();
            question = ask.get();
        }
    }
}
