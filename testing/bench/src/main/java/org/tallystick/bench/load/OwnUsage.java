package org.tallystick.bench.load;

import java.nio.file.Path;
import org.tallystick.bench.folder.LoadResult;
import org.tallystick.bench.machine.CoreWaits;
import org.tallystick.bench.machine.ProcessUsage;

/** This process's use of the machine, second by second. A thread that never rests shows that the clients were the limit. */
final class OwnUsage {
    private final CoreWaits waits = new CoreWaits();
    private ProcessUsage latest = new ProcessUsage(0, 0, 0);
    private long sampledNanos;

    /** What was used since the last call. */
    LoadResult.Second sample() {
        long now = System.nanoTime();
        double seconds = Math.max(1, (now - sampledNanos) / 1e9);
        CoreWaits.Reading threads = waits.read(Path.of("/proc/self"));
        // Clients that all change member at once can leave no file to read it with. The next reading makes up for it.
        ProcessUsage usage = ProcessUsage.of(ProcessHandle.current().pid()).orElse(latest);
        var second = new LoadResult.Second(
                usage.cpuSeconds() - latest.cpuSeconds(),
                threads.waited(),
                threads.longestDemand() / seconds,
                threads.longestWait() / seconds,
                usage.rssMb());
        latest = usage;
        sampledNanos = now;
        return second;
    }
}
