package org.tallystick.node.work;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Runs tasks on some other thread, now or later. Any thread may call it. Its callers bound how many tasks wait. */
public interface Worker {
    void after(long delayMicros, Runnable task);

    default void execute(Runnable task) {
        after(0, task);
    }

    /** Each run begins so long after the last has ended. A run that fails is the last. */
    default void every(Duration gap, Runnable task) {
        after(TimeUnit.MICROSECONDS.convert(gap), () -> {
            task.run();
            every(gap, task);
        });
    }
}
