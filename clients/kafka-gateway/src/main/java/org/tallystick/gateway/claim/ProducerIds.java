package org.tallystick.gateway.claim;

import java.time.Instant;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The IDs that one process gives to Kafka's idempotent producers. Their high bits show the process. The others count, because two
 * producers with one ID would have their batches taken for each other's retries, and that many random bits would repeat. The count
 * keeps up with the date, so an ID also shows in which minute its producer began. Thread-safe.
 */
public final class ProducerIds {
    private static final int UNTAGGED_BITS = 42;

    private static final int BITS_WITHIN_A_MINUTE = 16;
    private static final long FIRST_MILLIS =
            Instant.parse("2026-01-01T00:00:00Z").toEpochMilli();

    /** The IDs of format level 2 lack this bit, and their counts began anywhere. */
    private static final long DATED = 1L << 62;

    private final long process;
    private final long first;
    private final AtomicLong count;

    /** @param first is random, as two processes may have the same high bits */
    ProducerIds(long process, long first) {
        this.process = process;
        this.first = Math.floorMod(first, 1L << (BITS_WITHIN_A_MINUTE - 1));
        this.count = new AtomicLong(this.first);
    }

    long next(long nowMillis) {
        long least = (TimeUnit.MILLISECONDS.toMinutes(nowMillis - FIRST_MILLIS) << BITS_WITHIN_A_MINUTE) + first;
        return idOf(count.updateAndGet(number -> Math.max(number, least) + 1) - 1);
    }

    /** A time before its first batch, by the clock of the gateway that gave it out. That is 0 if it does not show one. */
    public static long beganAtMillis(long producerId) {
        long minutes = Math.floorMod(producerId, 1L << UNTAGGED_BITS) >>> BITS_WITHIN_A_MINUTE;
        return (producerId & DATED) == 0 ? 0 : FIRST_MILLIS + TimeUnit.MINUTES.toMillis(minutes);
    }

    /** The least that {@link #next} can return. */
    long peek() {
        return idOf(count.get());
    }

    private long idOf(long number) {
        return DATED | (tagOf(process) << UNTAGGED_BITS) | Math.floorMod(number, 1L << UNTAGGED_BITS);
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
