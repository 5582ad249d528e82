package org.tallystick.node.console;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.tallystick.consensus.Leadership;
import org.tallystick.node.work.ReplicaInbox;

/**
 * Asks the replica who leads what: only while a console is open, and at most three times a second however many are. It
 * answers even when that thread is stuck. Thread-safe.
 */
final class LeaderCache {
    private static final long FRESH_NANOS = 333_000_000;
    private static final long PATIENCE_MILLIS = 200;

    private final ReplicaInbox inbox;
    private volatile Leadership latest = new Leadership(new int[0], new int[0], new int[0]);
    private CompletableFuture<Boolean> question = CompletableFuture.completedFuture(true);
    private long askedAtNanos = System.nanoTime() - FRESH_NANOS;

    LeaderCache(ReplicaInbox inbox) {
        this.inbox = inbox;
    }

    Leadership latest() {
        askIfDue()
                .copy()
                .completeOnTimeout(false, PATIENCE_MILLIS, TimeUnit.MILLISECONDS)
                .join();
        return latest;
    }

    private synchronized CompletableFuture<Boolean> askIfDue() {
        if (System.nanoTime() - askedAtNanos < FRESH_NANOS) {
            return question;
        }
        if (!question.isDone()) {
            // Waiting on it again and again would pile up callbacks.
            return CompletableFuture.completedFuture(false);
        }
        var asked = new CompletableFuture<Boolean>();
        inbox.add(replica -> {
            latest = replica.gauges().leadership();
            asked.complete(true);
        });
        question = asked;
        askedAtNanos = System.nanoTime();
        return asked;
    }
}
