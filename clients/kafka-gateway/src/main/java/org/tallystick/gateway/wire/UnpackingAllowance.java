package org.tallystick.gateway.wire;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.tallystick.ledger.log.Limits;

/**
 * How much one user's compressed batches may unpack to. They are unpacked on the threads that serve everyone, and a few bytes can
 * cost one of those tens of milliseconds. So the limit is on the user, however it spreads them over requests and connections.
 * Thread-safe.
 */
public final class UnpackingAllowance {
    /** For each second, and at most one second's worth is saved up. */
    private static final long BYTES = 128L * Limits.MIB;

    private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final LongSupplier clockNanos;

    /** When all that has been spent will have come back. */
    private long wholeAtNanos;

    public UnpackingAllowance(LongSupplier clockNanos) {
        this.clockNanos = clockNanos;
        this.wholeAtNanos = clockNanos.getAsLong();
    }

    /** At 0, one more batch may be unpacked, whatever it comes to. */
    public synchronized long nanosUntilSomeIsLeft() {
        return Math.max(0, wholeAtNanos - clockNanos.getAsLong() - SECOND_NANOS);
    }

    public synchronized void spend(long bytes) {
        long now = clockNanos.getAsLong();
        wholeAtNanos = now + Math.max(0, wholeAtNanos - now) + bytes * SECOND_NANOS / BYTES;
    }

    /** The same stream, which spends whatever is read from it in blocks. */
    public InputStream spendingOn(InputStream unpacked) {
        return new FilterInputStream(unpacked) {
            @Override
            public int read(byte[] into, int from, int length) throws IOException {
                int count = super.read(into, from, length);
                spend(Math.max(0, count));
                return count;
            }
        };
    }
}
