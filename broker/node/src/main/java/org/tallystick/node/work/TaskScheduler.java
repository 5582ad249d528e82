package org.tallystick.node.work;

import java.time.Duration;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** One thread for work that comes later or repeats. */
public final class TaskScheduler implements AutoCloseable {
    private final ScheduledExecutorService thread;
    private final Thread.UncaughtExceptionHandler onFailure;

    public TaskScheduler(String name, Thread.UncaughtExceptionHandler onFailure) {
        thread = Threads.timer(name, 1);
        this.onFailure = onFailure;
    }

    public void after(Duration delay, Runnable task) {
        thread.schedule(() -> run(task), delay.toNanos(), TimeUnit.NANOSECONDS);
    }

    public void every(Duration gap, Runnable task) {
        thread.scheduleWithFixedDelay(() -> run(task), gap.toNanos(), gap.toNanos(), TimeUnit.NANOSECONDS);
    }

    /** Waits for the task under way, and drops the rest. */
    @Override
    public void close() {
        thread.close();
    }

    /** The executor would keep a failure to itself. */
    private void run(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException | Error failure) {
            onFailure.uncaughtException(Thread.currentThread(), failure);
        }
    }
}
