package org.tallystick.bench.load;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import org.tallystick.bench.folder.LoadResult;
import org.tallystick.bench.folder.ThreadUse;
import org.tallystick.bench.machine.CoreWaits;
import org.tallystick.bench.machine.ProcessUsage;

/** This process's use of the machine, second by second. A thread that never rests shows that the clients were the limit. */
final class OwnUsage {
    private final CoreWaits waits = new CoreWaits();
    private ProcessUsage latest = new ProcessUsage(0, 0, 0, 0);
    private final ThreadMXBean jvm = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private final List<Thread> drivers;
    private final LongAdder recordingNanos;
    private long allocated;
    private long drivenNanos;
    private long sampledNanos;

    OwnUsage(List<Thread> drivers, LongAdder recordingNanos) {
        this.drivers = drivers;
        this.recordingNanos = recordingNanos;
    }

    /** What each thread had used in all at the last sample. */
    Map<String, ThreadUse> threadTotals() {
        return waits.totals();
    }

    /** What each thread has used in a second, between the sample at which it had these totals and the last. */
    Map<String, ThreadUse> threadsSince(Map<String, ThreadUse> totals, double seconds) {
        var shares = new TreeMap<>(threadTotals());
        shares.replaceAll((name, now) ->
                now.plus(totals.getOrDefault(name, now.times(0)).times(-1)).times(1 / seconds));
        return shares;
    }

    /** What was used since the last call. */
    LoadResult.Second sample() {
        long now = System.nanoTime();
        double seconds = Math.max(1, (now - sampledNanos) / 1e9);
        CoreWaits.Reading threads = waits.read(Path.of("/proc/self"));
        // Clients that all change member at once can leave no file to read it with. The next reading makes up for it.
        ProcessUsage usage = ProcessUsage.of(ProcessHandle.current().pid()).orElse(latest);
        long allocatedBefore = allocated;
        allocated = jvm.getTotalThreadAllocatedBytes();
        long drivenBefore = drivenNanos;
        // A thread that has ended has no time.
        drivenNanos = Math.max(
                drivenNanos,
                drivers.stream()
                        .mapToLong(driver -> jvm.getThreadCpuTime(driver.threadId()))
                        .sum());
        var second = new LoadResult.Second(
                usage.cpuSeconds() - latest.cpuSeconds(),
                threads.waited(),
                threads.longestDemand() / seconds,
                threads.longestWait() / seconds,
                usage.rssMb(),
                allocated - allocatedBefore,
                (drivenNanos - drivenBefore + recordingNanos.sumThenReset()) / 1e9);
        latest = usage;
        sampledNanos = now;
        return second;
    }
}
