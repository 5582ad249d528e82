package org.tallystick.faults.machine;

import java.util.ArrayDeque;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Runs tasks late, but in the order given, like a long cable. Thread-safe. */
public final class DelayLine {
    /** Far more than a sender's window allows. A cable that is full loses what is added. */
    private static final int MAX_WAITING = 200_000;

    /** Every line wakes on the same ticks, so that they share wake-ups. A task is up to this much later than asked. */
    private static final long TICK_NANOS = 500_000;

    private record Waiting(long dueNanos, Runnable task) {}

    private final ScheduledExecutorService timer;
    private final long opensNanos;
    private final ArrayDeque<Waiting> waiting = new ArrayDeque<>(2);
    /** Whether anything waits, for those who ask for every message and must not pay for the lock. */
    private volatile boolean isBusy;

    /** @param setupNanos how long from now until the line starts to carry anything */
    public DelayLine(ScheduledExecutorService timer, long setupNanos) {
        this.timer = timer;
        this.opensNanos = System.nanoTime() + setupNanos;
    }

    /** With no delay and nothing to wait behind, the task runs within this call. */
    public void run(long delayNanos, Runnable task) {
        synchronized (this) {
            if (delayNanos > 0 || !waiting.isEmpty()) {
                long now = System.nanoTime();
                long wait = Math.max(0, opensNanos - now) + delayNanos;
                if (waiting.isEmpty()) {
                    isBusy = true;
                    wakeAt(now + wait);
                }
                if (waiting.size() < MAX_WAITING) {
                    waiting.add(new Waiting(now + wait, task));
                }
                return;
            }
        }
        task.run();
    }

    public boolean isEmpty() {
        return !isBusy;
    }

    private void runDue() {
        Waiting next;
        synchronized (this) {
            next = waiting.getFirst();
        }
        while (next.dueNanos() - System.nanoTime() <= 0) {
            try {
                next.task().run();
            } catch (RuntimeException e) {
                // The timer would swallow it, and the line would stop without a word.
                Thread.currentThread().getUncaughtExceptionHandler().uncaughtException(Thread.currentThread(), e);
            }
            // It leaves the queue only now, so that no task can overtake it while it runs.
            synchronized (this) {
                waiting.removeFirst();
                if (waiting.isEmpty()) {
                    isBusy = false;
                    return;
                }
                next = waiting.getFirst();
            }
        }
        wakeAt(next.dueNanos());
    }

    private void wakeAt(long dueNanos) {
        timer.schedule(
                this::runDue,
                Math.ceilDiv(dueNanos, TICK_NANOS) * TICK_NANOS - System.nanoTime(),
                TimeUnit.NANOSECONDS);
    }
}
