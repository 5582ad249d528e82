package org.tallystick.node.work;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Plain threads. None is ever interrupted, because an interrupt closes the file that a thread is using. */
public final class Threads {
    private Threads() {}

    /** Its callers bound its queue. Once it is closed it drops what it is given. */
    static ExecutorService pool(String name, int size, Thread.UncaughtExceptionHandler onFailure) {
        return new ThreadPoolExecutor(
                size,
                size,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform()
                        .name(name + "-", 0)
                        .daemon()
                        .uncaughtExceptionHandler(onFailure)
                        .factory(),
                new ThreadPoolExecutor.DiscardPolicy());
    }

    /** For tasks that come later or repeat. Closing it drops those that have not begun. */
    public static ScheduledExecutorService timer(String name, int size) {
        var timer = new ScheduledThreadPoolExecutor(
                size,
                Thread.ofPlatform().name(name + "-", 0).daemon().factory(),
                new ThreadPoolExecutor.DiscardPolicy());
        timer.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
        return timer;
    }

    static void join(Thread thread) {
        try {
            thread.join();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
