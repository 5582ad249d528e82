package org.tallystick.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class PollCoalescerTest implements IoHandler, IoHandlerContext {
    private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private final List<Long> napsNanos = new ArrayList<>();
    private long nowNanos;
    private long gapNanos;
    private boolean hasTasks;
    private final PollCoalescer coalescer = new PollCoalescer(this, INTERVAL_NANOS, () -> nowNanos, nanos -> {
        napsNanos.add(nanos);
        nowNanos += nanos;
    });

    @Test
    void aLoopThatIsSeldomWokenNeverNaps() {
        receiveEvery(INTERVAL_NANOS * 3 / 4, 1000);

        assertThat(napsNanos).isEmpty();
    }

    @Test
    void aMuchWokenLoopNapsForTheRestOfEachIntervalUntilTheTrafficEnds() {
        receiveEvery(INTERVAL_NANOS / 10, 170);
        assertThat(napsNanos).isNotEmpty().containsOnly(INTERVAL_NANOS * 9 / 10);

        receiveEvery(10 * INTERVAL_NANOS, 10);
        napsNanos.clear();
        receiveEvery(INTERVAL_NANOS / 10, 10);
        assertThat(napsNanos).as("naps in a short burst after a quiet time").isEmpty();
    }

    @Test
    void aLoopWithWorkInHandDoesNotNap() {
        receiveEvery(INTERVAL_NANOS / 10, 170);
        napsNanos.clear();

        coalescer.stayAwake();
        coalescer.run(this);
        hasTasks = true;
        coalescer.run(this);
        assertThat(napsNanos).isEmpty();

        hasTasks = false;
        coalescer.run(this);
        assertThat(napsNanos).hasSize(1);
    }

    private void receiveEvery(long nanos, int polls) {
        gapNanos = nanos;
        for (int i = 0; i < polls; i++) {
            coalescer.run(this);
        }
    }

    /** Waits for one event. */
    @Override
    public int run(IoHandlerContext context) {
        nowNanos += gapNanos;
        return 1;
    }

    @Override
    public boolean canBlock() {
        return !hasTasks;
    }

    @Override
    public long delayNanos(long fromNanos) {
        return Long.MAX_VALUE;
    }

    @Override
    public long deadlineNanos() {
        return -1;
    }

    @Override
    public IoRegistration register(IoHandle handle) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void wakeup() {}

    @Override
    public boolean isCompatible(Class<? extends IoHandle> type) {
        return false;
    }
}
