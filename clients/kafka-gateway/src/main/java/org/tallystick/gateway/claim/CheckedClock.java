package org.tallystick.gateway.claim;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tallystick.gateway.app.GatewayApp;

/**
 * The date by which a gateway forgets what it knows of producers. P4: one that forgot too soon would take a retry for a new batch.
 *
 * <p>So the machine's clock counts only while it is not ahead of the certified time of the claim's last write, and the time that has passed
 * since. The certified time alone would not do, because it stays ahead after the members' clocks have been. Thread-safe.
 */
public final class CheckedClock {
    private static final Logger LOG = LoggerFactory.getLogger(CheckedClock.class);
    private static final long SHORTEST_RECHECK_MILLIS = 2000;
    private static final long LONGEST_RECHECK_MILLIS = TimeUnit.MINUTES.toMillis(10);

    /** It was certified at some moment between the two others. */
    private record Write(long certifiedMillis, long beganAtNanos, long endedAtNanos) {}

    private final LongSupplier machineMillis;
    private final LongSupplier clockNanos;
    private volatile @Nullable Write last;
    private volatile boolean wasAhead;
    private volatile long aheadSinceNanos;

    CheckedClock(LongSupplier machineMillis, LongSupplier clockNanos) {
        this.machineMillis = machineMillis;
        this.clockNanos = clockNanos;
    }

    void onWritten(long certifiedMillis, long beganAtNanos) {
        var write = new Write(certifiedMillis, beganAtNanos, clockNanos.getAsLong());
        last = write;
        long ownMillis = machineMillis.getAsLong();
        boolean isAhead = isAhead(ownMillis, write);
        if (isAhead && !wasAhead) {
            aheadSinceNanos = write.endedAtNanos;
            LOG.warn(
                    "This machine's clock is {} s ahead of the members'. Correct it.",
                    Duration.ofMillis(ownMillis - certifiedMillis).toSeconds());
        }
        wasAhead = isAhead;
    }

    /** P8: it may be the members' clocks that were wrong, and only a write shows that they have been corrected. Each takes room, so they get rarer. */
    boolean needsAWrite() {
        Write write = last;
        return write != null
                && wasAhead
                && millisSince(write.endedAtNanos)
                        > Math.clamp(
                                millisSince(aheadSinceNanos) / 10, SHORTEST_RECHECK_MILLIS, LONGEST_RECHECK_MILLIS);
    }

    /** Before the first write it is the machine's. */
    public long millis() {
        Write write = last;
        long ownMillis = machineMillis.getAsLong();
        return write != null && isAhead(ownMillis, write) ? certifiedMillis(write) : ownMillis;
    }

    /** A time that has certainly come. Before its own first write, only that of another's write shows one. */
    long passedMillis(long certifiedMillis) {
        return last == null ? Math.min(millis(), certifiedMillis) : millis();
    }

    /** From when to count a time for which the next gateway must keep something, even if this machine's clock is behind. */
    public long latestMillis() {
        Write write = last;
        return write == null ? millis() : Math.max(millis(), certifiedMillis(write));
    }

    /**
     * The date by which a record's timestamp is too far ahead. That refusal is final, so a clock that has leapt forward since the last write is
     * believed, as its machine may have been suspended.
     */
    public long millisForTimestamps() {
        return wasAhead ? latestMillis() : Math.max(machineMillis.getAsLong(), latestMillis());
    }

    private boolean isAhead(long ownMillis, Write write) {
        return ownMillis > write.certifiedMillis + millisSince(write.beganAtNanos) + GatewayApp.CLOCKS_APART_MILLIS;
    }

    private long certifiedMillis(Write write) {
        return write.certifiedMillis + millisSince(write.endedAtNanos);
    }

    private long millisSince(long nanos) {
        return TimeUnit.NANOSECONDS.toMillis(clockNanos.getAsLong() - nanos);
    }
}
