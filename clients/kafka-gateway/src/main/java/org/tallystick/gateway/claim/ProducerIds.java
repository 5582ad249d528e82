package org.tallystick.gateway.claim;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The IDs that one process gives to Kafka's idempotent producers. Their high bits show the process. The others count, because two
 * producers with one ID would have their batches taken for each other's retries, and that many random bits would repeat. Thread-safe.
 */
final class ProducerIds {
    /** Of a producer ID, which has 62. */
    private static final int UNTAGGED_BITS = 42;

    private final long process;
    private final AtomicLong count;

    /** @param first is random, as two processes may have the same high bits */
    ProducerIds(long process, long first) {
        this.process = process;
        this.count = new AtomicLong(first);
    }

    long next() {
        return idOf(count.getAndIncrement());
    }

    /** What {@link #next} would return. */
    long peek() {
        return idOf(count.get());
    }

    private long idOf(long number) {
        return (tagOf(process) << UNTAGGED_BITS) | Math.floorMod(number, 1L << UNTAGGED_BITS);
    }

    /** Whether one process gave both out, and not the second before the first. */
    static boolean isAtOrAfter(long firstId, long producerId) {
        return producerId >>> UNTAGGED_BITS == firstId >>> UNTAGGED_BITS
                && (producerId - firstId) << (Long.SIZE - UNTAGGED_BITS) >= 0;
    }

    private static long tagOf(long process) {
        return process >>> (UNTAGGED_BITS + 1);
    }
}
