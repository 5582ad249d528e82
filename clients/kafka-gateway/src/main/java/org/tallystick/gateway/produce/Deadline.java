package org.tallystick.gateway.produce;

import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.requests.ProduceRequest;

/** When a produce request times out. Its client has been waiting since it began to send it, so the time counts from then. */
record Deadline(long beganAtNanos, long timeoutNanos) {
    private static final long NEVER = Long.MAX_VALUE / 4;

    /** A request that wants no answer is never sent again, so to give it up would lose it. */
    static Deadline of(ProduceRequest request, long beganAtNanos) {
        return new Deadline(
                beganAtNanos, request.acks() == 0 ? NEVER : TimeUnit.MILLISECONDS.toNanos(request.timeout()));
    }

    boolean isNever() {
        return timeoutNanos == NEVER;
    }

    long leftNanos() {
        return timeoutNanos - (System.nanoTime() - beganAtNanos);
    }

    boolean hasPassed() {
        return leftNanos() <= 0;
    }
}
