package org.tallystick.bench.report;

import java.util.ArrayList;
import java.util.List;
import org.tallystick.bench.folder.HostResult;
import org.tallystick.bench.folder.Latencies;
import org.tallystick.bench.folder.LoadResult;
import org.tallystick.bench.folder.Plan;
import org.tallystick.bench.workload.Workload;

/** How well the generator kept up, and whether the figures say more about it than about the broker. */
final class GeneratorFigures {
    /** Lateness below this is the operating system's noise. */
    private static final double TOLERATED_LATENESS_MS = 5;
    /** Lateness matters once it is this share of the latency reported. */
    private static final double TOLERATED_SHARE = 0.1;

    private static final double BUSY_THREAD = 0.9;
    /** A client's thread that waits for a core this much holds up its connections, however much it rests besides. */
    private static final double WAITING_THREAD = 0.25;

    private static final int TOLERATED_BUSY_SECONDS = 2;
    private static final double BUSY_MACHINE = 0.9;

    private GeneratorFigures() {}

    static RunReport.Generator of(Plan plan, List<LoadResult> loads, List<HostResult> hosts, double deliveryP99Ms) {
        Workload workload = plan.workload();
        int firstSecond = (int) Math.ceil(workload.warmup());
        var lateness = new Latencies();
        var seconds = new ArrayList<RunReport.GeneratorSecond>();
        int length =
                loads.stream().mapToInt(load -> load.seconds().size()).max().orElse(0);
        int busySeconds = 0;
        int waitingSeconds = 0;
        for (int second = 0; second < length; second++) {
            var late = new Latencies();
            double cpu = 0;
            double waited = 0;
            double busiestThread = 0;
            double longestWait = 0;
            for (LoadResult load : loads) {
                if (second < load.lateness().size()) {
                    late.add(Latencies.decode(load.lateness().get(second)));
                }
                if (second < load.seconds().size()) {
                    LoadResult.Second used = load.seconds().get(second);
                    cpu += used.cpuSeconds();
                    waited += used.coreWaitSeconds();
                    busiestThread = Math.max(busiestThread, used.busiestThread());
                    longestWait = Math.max(longestWait, used.longestWait());
                }
            }
            seconds.add(new RunReport.GeneratorSecond(cpu, waited, busiestThread, late.percentileMs(99)));
            if (second >= firstSecond) {
                lateness.add(late);
                busySeconds += busiestThread > BUSY_THREAD ? 1 : 0;
                waitingSeconds += longestWait > WAITING_THREAD ? 1 : 0;
            }
        }
        double machineBusy = hosts.stream()
                .mapToDouble(host -> host.machineBusy().stream()
                        .limit((long) workload.seconds())
                        .skip(firstSecond)
                        .mapToDouble(Double::doubleValue)
                        .average()
                        .orElse(0))
                .max()
                .orElse(0);
        LoadResult.Counts counts = loads.stream()
                .map(LoadResult::counts)
                .reduce(LoadResult.Counts::plus)
                .orElseThrow();

        var reasons = new ArrayList<String>();
        double lateP99Ms = lateness.percentileMs(99);
        double noticeableMs = Double.isFinite(deliveryP99Ms) ? TOLERATED_SHARE * deliveryP99Ms : 1000;
        if (lateP99Ms > Math.max(TOLERATED_LATENESS_MS, noticeableMs)) {
            reasons.add("1%% of messages were offered more than %s late".formatted(Formats.millis(lateP99Ms)));
        }
        if (counts.droppedUnoffered() > 0) {
            reasons.add(Formats.count(counts.droppedUnoffered()) + " messages timed out before they were offered");
        }
        if (counts.heldForMemory() > 0) {
            reasons.add("it held messages back because unacknowledged ones filled its memory");
        }
        if (busySeconds > TOLERATED_BUSY_SECONDS) {
            reasons.add("one of its threads had no rest in %d seconds".formatted(busySeconds));
        }
        if (waitingSeconds > TOLERATED_BUSY_SECONDS) {
            reasons.add("one of its threads waited for a core for over a quarter of each of %d seconds"
                    .formatted(waitingSeconds));
        }
        if (plan.hosts().isEmpty() && machineBusy > BUSY_MACHINE) {
            reasons.add("it competed with the nodes for a machine that was %.0f%% busy".formatted(100 * machineBusy));
        }
        return new RunReport.Generator(
                !reasons.isEmpty(),
                reasons,
                lateness.percentileMs(50),
                lateP99Ms,
                lateness.percentileMs(100),
                loads.stream()
                        .flatMap(load -> load.seconds().stream())
                        .mapToDouble(LoadResult.Second::rssMb)
                        .max()
                        .orElse(0),
                machineBusy,
                counts,
                loads.stream().flatMap(load -> load.errors().stream()).toList(),
                seconds);
    }
}
