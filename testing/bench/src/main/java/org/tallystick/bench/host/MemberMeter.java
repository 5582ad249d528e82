package org.tallystick.bench.host;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.tallystick.bench.broker.BenchNodes;
import org.tallystick.bench.folder.HostResult;
import org.tallystick.bench.machine.CoreWaits;
import org.tallystick.bench.machine.MachineSize;
import org.tallystick.bench.machine.ProcessUsage;

/** One member's use of the machine, second by second and across restarts. */
final class MemberMeter {
    private final BenchNodes nodes;
    private final int member;
    private final List<HostResult.Second> seconds = new ArrayList<>();
    private final CoreWaits waits = new CoreWaits();
    private volatile double diskMb;
    private long pid = -1;
    private double cpuSeconds;
    private long bytesWritten;
    private double peakRssMb;
    private BenchNodes.Counters counters = BenchNodes.Counters.NONE;

    MemberMeter(BenchNodes nodes, int member) {
        this.nodes = nodes;
        this.member = member;
    }

    /** May run on another thread than the rest. */
    void measureDisk() throws IOException, InterruptedException {
        diskMb = MachineSize.diskUsageMb(nodes.dataFolder(member));
    }

    /** Leaves out what was used before the run. */
    void begin() {
        sample();
    }

    void endSecond() {
        seconds.add(sample());
    }

    private HostResult.Second sample() {
        double cpu = 0;
        CoreWaits.Reading threads = CoreWaits.Reading.NONE;
        double rss = 0;
        long written = 0;
        OptionalLong running = nodes.pid(member);
        Optional<ProcessUsage> usage = running.isPresent() ? ProcessUsage.of(running.getAsLong()) : Optional.empty();
        if (usage.isPresent()) {
            cpu = usage.get().cpuSeconds() - (running.getAsLong() == pid ? cpuSeconds : 0);
            threads = waits.read(Path.of("/proc/" + running.getAsLong()));
            written = usage.get().bytesWritten() - (running.getAsLong() == pid ? bytesWritten : 0);
            bytesWritten = usage.get().bytesWritten();
            rss = usage.get().rssMb();
            pid = running.getAsLong();
            cpuSeconds = usage.get().cpuSeconds();
            peakRssMb = Math.max(peakRssMb, usage.get().peakRssMb());
        }
        BenchNodes.Counters before = counters;
        counters = nodes.counters(member);
        BenchNodes.Counters rise = counters.combine(before, Math::subtractExact);
        return new HostResult.Second(
                cpu,
                threads.waited(),
                rss,
                diskMb,
                rise.bytesSent(),
                rise.leaderChanges(),
                rise.signatureChecks(),
                rise.signings(),
                written,
                rise.bytesAllocated(),
                threads.byKind());
    }

    HostResult.MemberSeries series() {
        return new HostResult.MemberSeries(member, peakRssMb, List.copyOf(seconds));
    }
}
