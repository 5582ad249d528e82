package org.tallystick.node.work;

import java.util.concurrent.atomic.AtomicLong;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.rate.TokenBucket;

/**
 * Spreads out the reads of subscribers that are far behind, so that a crowd of them does not take the processors and the
 * disk from live traffic. Their allowance grows with the live rate, because they must outrun it to reach the head. A node
 * with little live traffic has nothing to protect, and lets them read at full speed.
 */
public final class BacklogThrottle {
    private static final int BUSY_SLICES_PER_SECOND = 500;
    private static final int BYTES_PER_LIVE_BYTE = 2;
    private static final long MAX_BURST_BYTES = Limits.MIB;
    private static final long WINDOW_NANOS = 250_000_000;

    private final double bytesPerNano;
    // Only the replica's thread writes these, and it never waits for a reader.
    private final AtomicLong liveSlices = new AtomicLong();
    private final AtomicLong liveBytes = new AtomicLong();

    private final TokenBucket allowanceNanos;
    private long countedLiveBytes;
    private long askedAtNanos;
    private long windowStartNanos;
    private long windowStartSlices;
    private boolean isBusy;

    public BacklogThrottle(int mibPerSecond, long nowNanos) {
        bytesPerNano = (double) mibPerSecond * Limits.MIB / 1e9;
        allowanceNanos = TokenBucket.ofTime((long) (MAX_BURST_BYTES / bytesPerNano));
        windowStartNanos = nowNanos;
    }

    public void onLive(int slices, long bytes) {
        liveSlices.setRelease(liveSlices.getPlain() + slices);
        liveBytes.setRelease(liveBytes.getPlain() + bytes);
    }

    public synchronized boolean mayRead(long nowNanos) {
        if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
            long slices = liveSlices.get();
            isBusy = (slices - windowStartSlices) * 1e9 / (nowNanos - windowStartNanos) > BUSY_SLICES_PER_SECOND;
            windowStartNanos = nowNanos;
            windowStartSlices = slices;
        }
        long live = liveBytes.get();
        allowanceNanos.add((live - countedLiveBytes) * BYTES_PER_LIVE_BYTE / bytesPerNano);
        countedLiveBytes = live;
        askedAtNanos = nowNanos;
        if (!isBusy) {
            allowanceNanos.fill();
        }
        return allowanceNanos.tokens(nowNanos) > 0;
    }

    public synchronized void onRead(int bytes) {
        allowanceNanos.spendExactly(askedAtNanos, bytes / bytesPerNano);
    }
}
