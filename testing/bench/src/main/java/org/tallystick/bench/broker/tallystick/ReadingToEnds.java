package org.tallystick.bench.broker.tallystick;

import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.tallystick.bench.broker.BenchSubscriber;

/** Passes messages on, and knows when every partition has been read up to a given offset. Thread-safe. */
final class ReadingToEnds implements BenchSubscriber.Listener {
    /** Long, because a member that was wiped near the end answers nothing until it has fetched the whole log. */
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    private final long[] ends;
    private final BenchSubscriber.Listener next;
    private final CountDownLatch unfinished;
    private final LongAdder messages = new LongAdder();

    ReadingToEnds(long[] ends, BenchSubscriber.Listener next) {
        this.ends = ends;
        this.next = next;
        unfinished = new CountDownLatch(
                (int) Arrays.stream(ends).filter(end -> end > 0).count());
    }

    @Override
    public void delivered(BenchSubscriber.Delivery delivery) {
        next.delivered(delivery);
        advance(delivery.partition(), delivery.offset(), delivery.offset() + 1);
    }

    @Override
    public void gap(int partition, long from, long to) {
        next.gap(partition, from, to);
        advance(partition, from, to);
    }

    private void advance(int partition, long from, long to) {
        messages.increment();
        if (from < ends[partition] && to >= ends[partition]) {
            unfinished.countDown();
        }
    }

    @Override
    public void failed(Throwable cause) {
        next.failed(cause);
    }

    /** Returns false if nothing arrived for a long time before all ends were reached. */
    boolean await() throws InterruptedException {
        long lastCount = -1;
        for (long quietSeconds = 0; quietSeconds < PATIENCE.toSeconds(); ) {
            if (unfinished.await(1, TimeUnit.SECONDS)) {
                return true;
            }
            long count = messages.sum();
            quietSeconds = count == lastCount ? quietSeconds + 1 : 0;
            lastCount = count;
        }
        return false;
    }
}
