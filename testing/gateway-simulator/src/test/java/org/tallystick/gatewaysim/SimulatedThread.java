package org.tallystick.gatewaysim;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.AbstractExecutorService;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Delayed;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import org.tallystick.simulator.world.World;

/** One thread of a {@link SimulatedGateway}. It takes its tasks in order, after a random delay, and none while the process is frozen. */
public final class SimulatedThread extends AbstractExecutorService implements ScheduledExecutorService {
    private static final ScopedValue<SimulatedThread> CURRENT = ScopedValue.newInstance();

    final SimulatedGateway process;
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private boolean isDue;

    private static final class Timer<V> extends CompletableFuture<V> implements ScheduledFuture<V> {
        @Override
        public long getDelay(TimeUnit unit) {
            throw new UnsupportedOperationException();
        }

        @Override
        public int compareTo(Delayed other) {
            throw new UnsupportedOperationException();
        }
    }

    SimulatedThread(SimulatedGateway process) {
        this.process = process;
    }

    static boolean anyIsRunning() {
        return CURRENT.isBound();
    }

    static SimulatedThread current() {
        return CURRENT.get();
    }

    public boolean isRunning() {
        return anyIsRunning() && equals(current());
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        if (!isDue) {
            isDue = true;
            process.world.after(process.world.dice().anyScale(1, World.MILLISECOND), this::runTasks);
        }
    }

    private void runTasks() {
        if (process.isFrozen && process.isAlive) {
            process.world.after(process.world.dice().around(20 * World.MILLISECOND), this::runTasks);
        } else if (process.isAlive) {
            isDue = false;
            for (int left = tasks.size(); left > 0; left--) {
                runNow(tasks.remove());
            }
        }
    }

    void runNow(Runnable task) {
        ScopedValue.where(CURRENT, this).run(task);
    }

    @Override
    public ScheduledFuture<?> schedule(Runnable task, long delay, TimeUnit unit) {
        return scheduleWithFixedDelay(task, delay, 0, unit);
    }

    @Override
    public ScheduledFuture<?> scheduleWithFixedDelay(Runnable task, long delay, long gap, TimeUnit unit) {
        var timer = new Timer<Void>();
        ring(timer, task, Math.ceilDiv(unit.toNanos(delay), 1000), unit.toMicros(gap));
        return timer;
    }

    private void ring(Timer<?> timer, Runnable task, long delayMicros, long gapMicros) {
        process.world.after(
                delayMicros,
                () -> execute(() -> {
                    if (!timer.isCancelled()) {
                        task.run();
                        if (gapMicros > 0) {
                            ring(timer, task, gapMicros, gapMicros);
                        }
                    }
                }));
    }

    @Override
    public <V> ScheduledFuture<V> schedule(Callable<V> task, long delay, TimeUnit unit) {
        var timer = new Timer<V>();
        ring(timer, new FutureTask<>(task), unit.toMicros(delay), 0);
        return timer;
    }

    @Override
    public ScheduledFuture<?> scheduleAtFixedRate(Runnable task, long delay, long period, TimeUnit unit) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void shutdown() {
        throw new UnsupportedOperationException();
    }

    @Override
    public List<Runnable> shutdownNow() {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean isShutdown() {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean isTerminated() {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean awaitTermination(long timeout, TimeUnit unit) {
        throw new UnsupportedOperationException();
    }
}
