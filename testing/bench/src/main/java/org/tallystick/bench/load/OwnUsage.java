package org.tallystick.bench.load;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.HashMap;
import java.util.Map;
import org.tallystick.bench.folder.LoadResult;
import org.tallystick.bench.machine.ProcessUsage;

/** This process's use of the machine, second by second. A thread that never rests shows that the clients were the limit. */
final class OwnUsage {
    private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    private Map<Long, Long> threadNanos = Map.of();
    private ProcessUsage latest = new ProcessUsage(0, 0, 0);
    private long sampledNanos;

    /** What was used since the last call. */
    LoadResult.Second sample() {
        long now = System.nanoTime();
        var nanosNow = new HashMap<Long, Long>();
        long busiest = 0;
        for (long thread : threads.getAllThreadIds()) {
            long nanos = threads.getThreadCpuTime(thread);
            nanosNow.put(thread, nanos);
            busiest = Math.max(busiest, nanos - threadNanos.getOrDefault(thread, nanos));
        }
        // Clients that all change member at once can leave no file to read it with. The next reading makes up for it.
        ProcessUsage usage = ProcessUsage.of(ProcessHandle.current().pid()).orElse(latest);
        var second = new LoadResult.Second(
                usage.cpuSeconds() - latest.cpuSeconds(),
                busiest / Math.max(1e9, (double) (now - sampledNanos)),
                usage.rssMb());
        threadNanos = nanosNow;
        latest = usage;
        sampledNanos = now;
        return second;
    }
}
