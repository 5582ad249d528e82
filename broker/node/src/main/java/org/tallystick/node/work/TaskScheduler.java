package org.tallystick.node.work;

import java.util.Map;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.MDC;
import org.tallystick.node.logs.LogLimiter;

/** A worker on plain threads. None is ever interrupted, because an interrupt closes the file that a thread is using. */
public final class TaskScheduler implements Worker, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(TaskScheduler.class);

    private final ScheduledThreadPoolExecutor threads;
    private final Thread.UncaughtExceptionHandler onFailure;

    public TaskScheduler(String name, int size, Thread.UncaughtExceptionHandler onFailure) {
        this(name, size, onFailure, () -> {});
    }

    private TaskScheduler(String name, int size, Thread.UncaughtExceptionHandler onFailure, Runnable onNewThread) {
        this.onFailure = onFailure;
        ThreadFactory named = Thread.ofPlatform().name(name + "-", 0).daemon().factory();
        Map<String, String> logContext = MDC.getCopyOfContextMap();
        threads = new ScheduledThreadPoolExecutor(
                size,
                work -> named.newThread(() -> {
                    MDC.setContextMap(logContext);
                    onNewThread.run();
                    work.run();
                }),
                new ThreadPoolExecutor.DiscardPolicy());
        threads.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    }

    /** One thread, which votes wait for. */
    public static TaskScheduler forVotes(String name, Thread.UncaughtExceptionHandler onFailure) {
        return new TaskScheduler(name, 1, onFailure, Urgency.VOTES::takeOnThisThread);
    }

    /** For tasks that read the log. A read changes nothing, so one that fails is logged, and is no reason to stop the node. */
    public static TaskScheduler forReads(String name, int size, String reader) {
        return new TaskScheduler(name, size, warningOf(name, reader));
    }

    /** The same, on threads that get a core only after all others. See journal/reading-a-backlog.md. */
    public static TaskScheduler forPatientReads(String name, int size, String reader) {
        return new TaskScheduler(name, size, warningOf(name, reader), Urgency.SPARE::takeOnThisThread);
    }

    private static Thread.UncaughtExceptionHandler warningOf(String name, String reader) {
        return (_, e) -> LOG.warn(LogLimiter.onceAPeriod(name), "A read of the log for " + reader + " failed.", e);
    }

    /** Once it is closed, it drops what it is given. */
    @Override
    public void after(long delayMicros, Runnable task) {
        threads.schedule(() -> run(task), delayMicros, TimeUnit.MICROSECONDS);
    }

    /** Waits for the tasks that are due, and drops the rest. */
    @Override
    public void close() {
        threads.close();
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
