package org.tallystick.transport;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes a much-woken loop look at its sockets and tasks at intervals, as a network card moderates its interrupts. Waking a
 * thread costs more than a small frame does, and the sender pays most of it. While the loop sleeps out an interval, nobody has to wake it.
 * A loop that is seldom woken, or is moving bulk, does not sleep so.
 */
final class PollCoalescer implements IoHandler {
    /** The number of intervals over which events are counted. */
    private static final int WINDOW_INTERVALS = 16;

    /** With fewer events than this in each interval, sleeping would save no wake-ups. */
    private static final int MIN_EVENTS_PER_INTERVAL = 2;

    private final IoHandler sockets;
    private final long intervalNanos;
    private final LongSupplier clockNanos;
    private final LongConsumer sleepNanos;
    private long polledNanos;
    private long windowStartNanos;
    private long events;
    private boolean isMuchWoken;
    private boolean staysAwake;
    private volatile @Nullable Thread sleeper;

    PollCoalescer(IoHandler sockets, long intervalNanos) {
        this(sockets, intervalNanos, System::nanoTime, LockSupport::parkNanos);
    }

    PollCoalescer(IoHandler sockets, long intervalNanos, LongSupplier clockNanos, LongConsumer sleepNanos) {
        this.sockets = sockets;
        this.intervalNanos = intervalNanos;
        this.clockNanos = clockNanos;
        this.sleepNanos = sleepNanos;
        windowStartNanos = clockNanos.getAsLong();
    }

    /** Skips the next sleep, because more work is known to be on its way. */
    void stayAwake() {
        staysAwake = true;
    }

    /** Any thread may call this, after it has given the loop a task. */
    void endSleep() {
        LockSupport.unpark(sleeper);
    }

    @Override
    public int run(IoHandlerContext context) {
        long nowNanos = clockNanos.getAsLong();
        long restNanos = polledNanos + intervalNanos - nowNanos;
        if (isMuchWoken && restNanos > 0 && !staysAwake) {
            // It is set before the tasks are looked at, so whoever adds one afterwards will see it.
            sleeper = Thread.currentThread();
            if (context.canBlock()) {
                sleepNanos.accept(restNanos);
            }
            sleeper = null;
            nowNanos = clockNanos.getAsLong();
        }
        staysAwake = false;
        polledNanos = nowNanos;
        int ready = sockets.run(context);
        events += Math.max(1, ready);
        long windowNanos = nowNanos - windowStartNanos;
        if (intervalNanos > 0 && windowNanos >= WINDOW_INTERVALS * intervalNanos) {
            isMuchWoken = events * intervalNanos >= MIN_EVENTS_PER_INTERVAL * windowNanos;
            windowStartNanos = nowNanos;
            events = 0;
        }
        return ready;
    }

    @Override
    public void initialize() {
        sockets.initialize();
    }

    @Override
    public IoRegistration register(IoHandle handle) throws Exception {
        return sockets.register(handle);
    }

    @Override
    public void wakeup() {
        sockets.wakeup();
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> type) {
        return sockets.isCompatible(type);
    }

    @Override
    public void prepareToDestroy() {
        sockets.prepareToDestroy();
    }

    @Override
    public void destroy() {
        sockets.destroy();
    }
}
