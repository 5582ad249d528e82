package org.tallystick.gatewaysim;

import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.tallystick.simulator.world.World;

/** Stands in for a thread of the product's that waits. It has a stack of its own, but runs only while the simulation waits for it. */
final class BlockingThread {
    private static final ScopedValue<BlockingThread> CURRENT = ScopedValue.newInstance();
    private static final Map<Thread, BlockingThread> BY_ORIGINAL = new ConcurrentHashMap<>();

    private final SimulatedThread thread = new SimulatedThread(SimulatedThread.current().process);
    private final Semaphore itsTurn = new Semaphore(0);
    private final Semaphore simulationsTurn = new Semaphore(0);
    private CompletableFuture<Void> permit = new CompletableFuture<>();
    private CompletableFuture<Void> wakening = new CompletableFuture<>();
    private boolean isInterrupted;

    static void start(Thread original) {
        var standIn = new BlockingThread();
        BY_ORIGINAL.put(original, standIn);
        var _ = Thread.ofPlatform().daemon().start(() -> standIn.run(original));
        standIn.thread.execute(standIn::giveTurn);
    }

    static BlockingThread current() {
        return CURRENT.get();
    }

    /** Empty once it has ended. */
    static Optional<BlockingThread> of(Thread original) {
        return Optional.ofNullable(BY_ORIGINAL.get(original));
    }

    static void endAllIn(World world) {
        BY_ORIGINAL.values().stream()
                .filter(one -> one.thread.process.world.equals(world))
                .toList()
                .forEach(one -> {
                    one.isInterrupted = true;
                    one.giveTurn();
                });
    }

    private void run(Thread original) {
        itsTurn.acquireUninterruptibly();
        try {
            ScopedValue.where(CURRENT, this).run(() -> thread.runNow(original));
        } finally {
            BY_ORIGINAL.remove(original);
            simulationsTurn.release();
        }
    }

    private void giveTurn() {
        itsTurn.release();
        simulationsTurn.acquireUninterruptibly();
    }

    void await(CompletableFuture<?> event) throws InterruptedException {
        pauseUntil(event);
        if (isInterrupted) {
            throw new InterruptedException();
        }
    }

    void park(long nanos) {
        pauseUntil(permit.completeOnTimeout(null, Math.max(0, nanos), TimeUnit.NANOSECONDS));
        permit = new CompletableFuture<>();
    }

    void unpark() {
        permit.complete(null);
    }

    void interrupt() {
        isInterrupted = true;
        wakening.complete(null);
    }

    boolean isInterrupted() {
        return isInterrupted;
    }

    private void pauseUntil(CompletableFuture<?> event) {
        if (!isInterrupted) {
            var woken = new CompletableFuture<Void>();
            wakening = woken;
            var _ = woken.thenRunAsync(this::giveTurn, thread);
            var _ = event.whenComplete((_, _) -> woken.complete(null));
            simulationsTurn.release();
            itsTurn.acquireUninterruptibly();
        }
    }
}
