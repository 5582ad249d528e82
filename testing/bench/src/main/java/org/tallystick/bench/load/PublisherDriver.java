package org.tallystick.bench.load;

import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.tallystick.bench.folder.Latencies;
import org.tallystick.bench.folder.RunClock;
import org.tallystick.bench.schedule.PlannedMessage;
import org.tallystick.bench.workload.Workload;

/** One thread that runs many publishers, each when its next message is due. It never waits for the broker. */
final class PublisherDriver implements Runnable {
    /** Work with a time. It is in the driver's queue at most once, and its time does not change while it is. */
    abstract static class Task {
        static final long DONE = Long.MAX_VALUE;

        long dueMicros;

        @Nullable
        Task nextInSlot;

        /** Does what is due without blocking, and returns when to run next, or {@link #DONE}. */
        abstract long run(long nowMicros);
    }

    private static final int LONGEST_NAP_TICKS = 10;
    /** A rough price, in memory, of keeping track of one unanswered message. */
    private static final int OVERHEAD_BYTES = 400;

    final Workload workload;
    final RunClock clock;
    final Observations seen;
    /** One in so many messages has its receipt checked. */
    final int receiptInterval;

    final boolean canResend;

    private final TimerWheel tasks = new TimerWheel();
    private final Queue<Task> arriving = new ConcurrentLinkedQueue<>();
    /** Tasks that are not done, and messages that are not answered. */
    private final AtomicLong unfinished = new AtomicLong();

    private final AtomicLong unansweredBytes = new AtomicLong();
    private final long memoryBudgetBytes;
    private final Latencies[] lateness;

    PublisherDriver(
            Workload workload,
            RunClock clock,
            Observations seen,
            int receiptInterval,
            boolean canResend,
            long memoryBudgetBytes) {
        this.workload = workload;
        this.clock = clock;
        this.seen = seen;
        this.receiptInterval = receiptInterval;
        this.canResend = canResend;
        this.memoryBudgetBytes = memoryBudgetBytes;
        lateness = new Latencies[(int) workload.seconds() + 1];
        Arrays.setAll(lateness, _ -> new Latencies());
    }

    /** May be called from any thread. */
    void schedule(Task task, long dueMicros) {
        task.dueMicros = dueMicros;
        unfinished.incrementAndGet();
        arriving.add(task);
    }

    @Override
    public void run() {
        for (long now = clock.micros(); now < clock.endMicros(); now = clock.micros()) {
            for (Task task = arriving.poll(); task != null; task = arriving.poll()) {
                tasks.add(task);
            }
            if (now < tasks.nextTickMicros()) {
                LockSupport.parkNanos((tasks.nextBusyMicros(LONGEST_NAP_TICKS) - now) * 1000);
            } else {
                tick();
            }
        }
    }

    private void tick() {
        Task task = tasks.advance();
        while (task != null) {
            Task following = task.nextInSlot;
            long now = clock.micros();
            if (task.dueMicros <= now) {
                task.dueMicros = task.run(now);
            }
            if (task.dueMicros == Task.DONE) {
                unfinished.decrementAndGet();
            } else {
                tasks.add(task);
            }
            task = following;
        }
    }

    boolean isFinished() {
        return unfinished.get() == 0;
    }

    /**
     * Thousands of libraries, each within its own bound, can together hold more than the heap. So the generator has a
     * bound of its own, and owns up in the report when it reaches it.
     */
    boolean hasMemory() {
        if (unansweredBytes.get() < memoryBudgetBytes) {
            return true;
        }
        seen.heldForMemory.increment();
        return false;
    }

    void awaitAnswer(PlannedMessage message) {
        unfinished.incrementAndGet();
        unansweredBytes.addAndGet(message.sizeBytes() + OVERHEAD_BYTES);
    }

    void answered(PlannedMessage message) {
        unansweredBytes.addAndGet(-(message.sizeBytes() + OVERHEAD_BYTES));
        unfinished.decrementAndGet();
    }

    void recordLateness(PlannedMessage message, long nowMicros) {
        lateness[(int) (message.intendedMicros() / 1_000_000)].record(nowMicros - message.intendedMicros());
    }

    /** By second of intended time. To be read once the thread has ended. */
    List<Latencies> lateness() {
        return List.of(lateness);
    }
}
