package org.tallystick.client;

import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;
import org.tallystick.transport.Loop;

/**
 * The timers of all the clients on one thread, which alone may use it. Nearly all are timeouts that never matter, so
 * those for about the same time share one wake-up, and none is ever cancelled.
 */
final class SharedTimers implements EngineThread {
    /** A timer may be late by this part of its delay, within {@link #MAX_SLACK_MICROS}. */
    private static final int SLACK_DIVISOR = 32;

    private static final long MAX_SLACK_MICROS = 16_384;
    private static final long EPOCH_NANOS = System.nanoTime();

    private final Loop loop;
    private final Long2ObjectHashMap<List<EngineDriver>> driversByTime = new Long2ObjectHashMap<>();

    SharedTimers(Loop loop) {
        this.loop = loop;
    }

    static long nowMicros() {
        return (System.nanoTime() - EPOCH_NANOS) / 1000;
    }

    /** When a timer that is set now for {@code dueMicros} should ring. */
    static long rounded(long dueMicros, long nowMicros) {
        long slack = Math.max(1, Math.min(MAX_SLACK_MICROS, (dueMicros - nowMicros) / SLACK_DIVISOR));
        long step = Long.highestOneBit(slack);
        return (dueMicros + step - 1) & -step;
    }

    @Override
    public void execute(Runnable task) {
        loop.execute(task);
    }

    @Override
    public boolean isCurrentThread() {
        return loop.isCurrentThread();
    }

    @Override
    public void set(EngineDriver driver, long atMicros) {
        List<EngineDriver> drivers = driversByTime.get(atMicros);
        (drivers != null ? drivers : schedule(atMicros)).add(driver);
    }

    private List<EngineDriver> schedule(long atMicros) {
        var drivers = new ArrayList<EngineDriver>();
        driversByTime.put(atMicros, drivers);
        loop.schedule(
                () -> {
                    driversByTime.remove(atMicros);
                    ring(drivers, 0, atMicros);
                },
                atMicros - nowMicros());
        return drivers;
    }

    /** One client's failure must not cost the others their timers. */
    private void ring(List<EngineDriver> drivers, int from, long atMicros) {
        int next = from;
        try {
            while (next < drivers.size()) {
                drivers.get(next++).onTimer(atMicros);
            }
        } finally {
            int rest = next;
            if (rest < drivers.size()) {
                loop.execute(() -> ring(drivers, rest, atMicros));
            }
        }
    }
}
