package org.tallystick.gatewaysim;

import java.security.SecureRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.tallystick.simulator.world.World;

/** What {@link SimulatingLoader} puts in place of the JDK's methods of the same names. A method's receiver comes first. */
public final class SimulatedCalls {
    private SimulatedCalls() {}

    public static long nanoTime() {
        return SimulatedThread.anyIsRunning() ? world().nowMicros() * 1000 : 0;
    }

    public static long currentTimeMillis() {
        return world().trueDateMillis() + SimulatedThread.current().process.dateErrorMillis;
    }

    public static <T> CompletableFuture<T> orTimeout(CompletableFuture<T> future, long delay, TimeUnit unit) {
        delayedExecutor(delay, unit).execute(() -> {
            if (!future.isDone()) {
                future.completeExceptionally(new TimeoutException());
            }
        });
        return future;
    }

    public static <T> CompletableFuture<T> completeOnTimeout(
            CompletableFuture<T> future, T value, long delay, TimeUnit unit) {
        delayedExecutor(delay, unit).execute(() -> future.complete(value));
        return future;
    }

    public static Executor delayedExecutor(long delay, TimeUnit unit) {
        return delayedExecutor(delay, unit, Runnable::run);
    }

    public static Executor delayedExecutor(long delay, TimeUnit unit, Executor executor) {
        var timer = new SimulatedThread(SimulatedThread.current().process);
        return task -> {
            var _ = timer.schedule(() -> executor.execute(task), delay, unit);
        };
    }

    /** The gateway starts one only to close a client. That would wait, but does not on the client's own thread. */
    public static Thread startVirtualThread(Runnable task) {
        SimulatedThread.current().process.clientThread.execute(task);
        return Thread.currentThread();
    }

    public static void start(Thread thread) {
        BlockingThread.start(thread);
    }

    public static void interrupt(Thread thread) {
        BlockingThread.of(thread).ifPresent(BlockingThread::interrupt);
    }

    public static boolean interrupted() {
        return BlockingThread.current().isInterrupted();
    }

    public static void parkNanos(long nanos) {
        if (nanos > 0) {
            BlockingThread.current().park(nanos);
        }
    }

    public static void unpark(Thread thread) {
        BlockingThread.of(thread).ifPresent(BlockingThread::unpark);
    }

    public static void sleep(TimeUnit unit, long time) throws InterruptedException {
        BlockingThread.current().await(completeOnTimeout(new CompletableFuture<>(), true, time, unit));
    }

    public static <T> T get(CompletableFuture<T> future) throws InterruptedException, ExecutionException {
        if (!future.isDone()) {
            BlockingThread.current().await(future);
        }
        // Calls through the interface have no stand-in.
        Future<T> done = future;
        return done.get();
    }

    public static <T> CompletableFuture<T> completeAsync(CompletableFuture<T> future, Supplier<T> value) {
        return future.completeAsync(value, new SimulatedThread(SimulatedThread.current().process));
    }

    public static double nextDouble(SecureRandom unused) {
        return world().dice().nextDouble();
    }

    public static UUID randomUUID() {
        return new UUID(world().dice().nextLong(), world().dice().nextLong());
    }

    public static long nextLong(SecureRandom unused) {
        return world().dice().nextLong();
    }

    public static long nextLong(SecureRandom unused, long bound) {
        return world().dice().nextLong(bound);
    }

    public static long nextLong(SecureRandom unused, long origin, long bound) {
        return world().dice().nextLong(origin, bound);
    }

    private static World world() {
        return SimulatedThread.current().process.world;
    }
}
