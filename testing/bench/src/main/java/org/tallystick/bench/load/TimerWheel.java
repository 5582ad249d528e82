package org.tallystick.bench.load;

import org.jspecify.annotations.Nullable;

/** Tasks by the tick at which they are due. Adding and taking cost the same, however many there are. Not thread-safe. */
final class TimerWheel {
    /**
     * Waking for each message would cost more than making it. What is due is offered at the next tick instead, and that
     * wait counts as latency.
     */
    static final long TICK_MICROS = 1_000;

    private static final int SLOTS = 1 << 14;

    private final PublisherDriver.@Nullable Task[] slots = new PublisherDriver.Task[SLOTS];
    private long nextTick;

    /** A task whose time has passed is due at the next tick. */
    void add(PublisherDriver.Task task) {
        int slot = (int) (Math.max(nextTick, Math.ceilDiv(task.dueMicros, TICK_MICROS)) % SLOTS);
        task.nextInSlot = slots[slot];
        slots[slot] = task;
    }

    long nextTickMicros() {
        return nextTick * TICK_MICROS;
    }

    /** When the next tick with a task comes, or the one after {@code horizon} ticks if that is sooner. */
    long nextBusyMicros(int horizon) {
        long tick = nextTick;
        while (tick < nextTick + horizon && slots[(int) (tick % SLOTS)] == null) {
            tick++;
        }
        return tick * TICK_MICROS;
    }

    /** Moves on by one tick, and returns the first of its chain of tasks. Some may be due only after more turns. */
    PublisherDriver.@Nullable Task advance() {
        int slot = (int) (nextTick++ % SLOTS);
        PublisherDriver.Task first = slots[slot];
        slots[slot] = null;
        return first;
    }
}
