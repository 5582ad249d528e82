package org.tallystick.faults.machine;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/**
 * Holds a member's process to a share of the CPU that it used lately, by stopping it whenever it is ahead of that share.
 * Unlike a control group, this needs no privileges. Linux only. Thread-safe.
 */
public final class CpuThrottle implements AutoCloseable {
    private static final long LATELY_NANOS = Duration.ofSeconds(10).toNanos();
    private static final long SAMPLE_NANOS = Duration.ofMillis(100).toNanos();
    private static final long SLICE_NANOS = Duration.ofMillis(1).toNanos();

    private record Sample(long nanos, long usedNanos) {}

    private final MemberProcess process;
    private final Runnable onStop;
    private final Thread thread;
    private final CpuAllowance allowance = new CpuAllowance();
    /** The CPU time of this member's processes together, over the last ten seconds. */
    private final Deque<Sample> samples = new ArrayDeque<>();
    /** In cores. Of limits that overlap, the lowest holds. */
    private final List<Double> limits = new ArrayList<>();

    private long pid = -1;
    private long usedByPidNanos;
    private volatile boolean isClosed;

    /** Whether this machine can starve a process. */
    public static boolean isSupported() {
        return System.getProperty("os.name").equals("Linux");
    }

    /** Begins to watch what the process uses. {@code onStop} runs each time that it is stopped. */
    public CpuThrottle(MemberProcess process, Runnable onStop) {
        this.process = process;
        this.onStop = onStop;
        samples.add(new Sample(System.nanoTime(), 0));
        thread = Thread.ofPlatform().daemon().name("cpu-throttle").start(this::run);
    }

    /** Returns the limit in cores, by which {@link #lift} knows it. */
    public synchronized double limitTo(double percent) {
        step();
        Sample first = samples.getFirst();
        Sample last = samples.getLast();
        double cores = percent / 100 * (last.usedNanos - first.usedNanos) / Math.max(1, last.nanos - first.nanos);
        limits.add(cores);
        LockSupport.unpark(thread);
        return cores;
    }

    public synchronized void lift(double cores) {
        limits.remove(cores);
        step();
    }

    private void run() {
        while (!isClosed) {
            LockSupport.parkNanos(step());
        }
    }

    /** Returns how long to wait for the next step. */
    private synchronized long step() {
        Sample before = samples.getLast();
        long usedNanos = usedSinceLastStep();
        var now = new Sample(System.nanoTime(), before.usedNanos + usedNanos);
        samples.add(now);
        while (now.nanos - samples.getFirst().nanos > LATELY_NANOS) {
            samples.removeFirst();
        }
        boolean isOverdrawn = !limits.isEmpty()
                && allowance.isOverdrawnAfter(now.nanos - before.nanos, usedNanos, Collections.min(limits));
        if (process.setThrottled(isOverdrawn) && isOverdrawn) {
            onStop.run();
        }
        return limits.isEmpty() ? SAMPLE_NANOS : SLICE_NANOS;
    }

    private long usedSinceLastStep() {
        long running = process.pid().orElse(pid);
        long before = running == pid ? usedByPidNanos : 0;
        pid = running;
        usedByPidNanos = pid < 0 ? 0 : LinuxProcess.cpuNanos(pid).orElse(before);
        return usedByPidNanos - before;
    }

    @Override
    public void close() {
        isClosed = true;
    }
}
