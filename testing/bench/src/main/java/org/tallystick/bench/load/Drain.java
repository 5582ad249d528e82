package org.tallystick.bench.load;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.tallystick.bench.folder.LoadResult;
import org.tallystick.bench.folder.RunClock;
import org.tallystick.bench.workload.Workload;

/**
 * Counts what subscribers are given after the run's deadline, so that the report can tell a late message from a missing
 * one. Thread-safe.
 */
final class Drain {
    /** No load process knows what the others published, so only silence can tell it that nothing more will come. */
    private static final long SILENCE_MICROS = TimeUnit.SECONDS.toMicros(10);

    private static final long POLL_MICROS = 100_000;

    private record Reader(int subscriber, int partition) {}

    private final Map<Reader, Long> late = new HashMap<>();
    private volatile long lastArrivalMicros = -SILENCE_MICROS;

    /** Notes that a subscriber has moved on by so many messages. Returns true if that was after the run's end. */
    boolean isLate(int subscriber, int partition, long messages, long nowMicros, long endMicros) {
        // Seldom written, as all the clients' threads pass here for each message.
        if (nowMicros - lastArrivalMicros > POLL_MICROS) {
            lastArrivalMicros = nowMicros;
        }
        if (nowMicros < endMicros) {
            return false;
        }
        synchronized (this) {
            late.merge(new Reader(subscriber, partition), messages, Long::sum);
        }
        return true;
    }

    /** Waits while messages still arrive, for another {@code timeout} at most. A run that ended early has no drain. */
    void await(RunClock clock, Workload workload) throws InterruptedException {
        while (clock.endMicros() == workload.deadlineMicros() && goesOnAt(clock.micros(), workload)) {
            clock.sleepUntil(clock.micros() + POLL_MICROS);
        }
    }

    boolean goesOnAt(long nowMicros, Workload workload) {
        return nowMicros - lastArrivalMicros < SILENCE_MICROS
                && nowMicros < workload.deadlineMicros() + Workload.micros(workload.timeout());
    }

    synchronized List<LoadResult.Late> result() {
        return late.entrySet().stream()
                .map(entry ->
                        new LoadResult.Late(entry.getKey().subscriber, entry.getKey().partition, entry.getValue()))
                .toList();
    }
}
