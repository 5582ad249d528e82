package org.tallystick.bench.folder;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.locks.LockSupport;
import org.tallystick.bench.workload.Workload;

/** Microseconds since second 0 of the run, and the run's end as this process knows it. Thread-safe. */
public final class RunClock {
    /** After a cut, messages already on their way get this long to arrive. */
    private static final long DRAIN_MICROS = 3_000_000;

    private final RunFolder folder;
    private final long startEpochMicros;
    private final long startNanos;
    private volatile long cutMicros = Long.MAX_VALUE;
    private volatile long endMicros;

    public RunClock(RunFolder folder, long startEpochMicros, long deadlineMicros) {
        this.folder = folder;
        this.startEpochMicros = startEpochMicros;
        endMicros = deadlineMicros;
        // The wall clock is read once, to agree with other processes. It may jump later; this clock does not.
        long bestSpan = Long.MAX_VALUE;
        long best = 0;
        for (int attempt = 0; attempt < 20; attempt++) {
            long before = System.nanoTime();
            long wall = epochMicrosNow();
            long span = System.nanoTime() - before;
            if (span < bestSpan) {
                bestSpan = span;
                best = before + (startEpochMicros - wall) * 1000;
            }
        }
        startNanos = best;
    }

    /** Waits until the start time is known, which is before it comes. */
    public static RunClock await(RunFolder folder, Workload workload) throws IOException, InterruptedException {
        while (!Files.exists(folder.startFile())) {
            Thread.sleep(50);
        }
        long start = Json.read(folder.startFile(), RunFolder.Start.class).epochMicros();
        return new RunClock(folder, start, workload.deadlineMicros());
    }

    public static long epochMicrosNow() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    }

    public long micros() {
        return (System.nanoTime() - startNanos) / 1000;
    }

    public long epochMillisAt(long micros) {
        return (startEpochMicros + micros) / 1000;
    }

    public void sleepUntil(long micros) throws InterruptedException {
        for (long left = micros - micros(); left > 0; left = micros - micros()) {
            LockSupport.parkNanos(left * 1000);
            if (Thread.interrupted()) {
                throw new InterruptedException();
            }
        }
    }

    /** Looks for a signal to end early. Some thread of each process must call this a few times a second. */
    public void readSignals() throws IOException {
        Json.readIfPresent(folder.cutFile(), RunFolder.Cut.class).ifPresent(cut -> {
            cutMicros = cut.atMicros();
            endMicros = Math.min(endMicros, cut.atMicros() + DRAIN_MICROS);
        });
        if (Files.exists(folder.finishedFile())) {
            endMicros = Math.min(endMicros, micros());
        }
    }

    /** Messages intended from this time on are not part of the run. */
    public long cutMicros() {
        return cutMicros;
    }

    public long endMicros() {
        return endMicros;
    }

    public boolean isOver() {
        return micros() >= endMicros;
    }
}
