package org.tallystick.bench.thin;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.HdrHistogram.Histogram;
import org.tallystick.bench.folder.ThreadUse;
import org.tallystick.ledger.wire.Refusal;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Raises the rate step by step until the nodes fall behind, and prints a line for each step. */
@Command(name = "tools/thin-bench LOAD_CORES", sortOptions = false, showDefaultValues = true, abbreviateSynopsis = true)
public final class ThinBench implements Callable<Integer> {
    private static final long TICK_MILLIS = 100;
    private static final int TICKS_PER_SECOND = 10;

    @Mixin
    private ThinOptions options = new ThinOptions();

    @Option(names = "--help", usageHelp = true, hidden = true)
    boolean help;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new ThinBench()).setUsageHelpWidth(140).execute(arguments));
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        var results = new LinkedHashMap<Path, List<ThinStep>>();
        for (int run = 0; run < options.runs; run++) {
            for (Path checkout : options.checkouts) {
                results.computeIfAbsent(checkout, _ -> new ArrayList<>()).addAll(run(checkout));
            }
        }
        if (options.runs > 1) {
            results.forEach((checkout, steps) -> {
                System.out.println(nameOf(checkout) + ":");
                steps.stream()
                        .collect(Collectors.groupingBy(ThinStep::offered, TreeMap::new, Collectors.toList()))
                        .values()
                        .forEach(same -> System.out.println(ThinStep.medianLine(same, options.runs)));
            });
        }
        return 0;
    }

    private String nameOf(Path checkout) {
        return options.checkouts.size() > 1 ? checkout.toString() : options.name;
    }

    private List<ThinStep> run(Path checkout) throws IOException, InterruptedException {
        long beganNanos = System.nanoTime();
        var steps = new ArrayList<ThinStep>();
        try (var nodes = new ThinNodes(options, checkout);
                var clients = new ThinClients(options, nodes.start())) {
            int apps;
            try {
                apps = clients.start();
            } finally {
                nodes.requireRunning();
            }
            System.out.printf(
                    "%s: %d apps in %.0f s%n", nameOf(checkout), apps, (System.nanoTime() - beganNanos) / 1e9);
            warmUp(clients);
            for (int thousands : options.rates) {
                for (int left = TICKS_PER_SECOND; left > 0; left--) {
                    double rate = clients.messagesPerSecond;
                    clients.messagesPerSecond = rate + (1000.0 * thousands - rate) / left;
                    Thread.sleep(TICK_MILLIS);
                }
                Thread.sleep(5 * TICK_MILLIS);
                steps.add(measure(1000 * thousands, nodes, clients.sources));
                System.out.println(steps.getLast().line());
                if (options.oddCheckout != null) {
                    System.out.println(steps.getLast().halves());
                }
                if (options.showsStages) {
                    System.out.println(steps.getLast().allStages());
                }
                if (steps.getLast().isBehind()) {
                    break;
                }
            }
        }
        return steps;
    }

    /** Slowly at first, while nothing is compiled. The last fifth is at the first rate. */
    private void warmUp(ThinClients clients) throws InterruptedException {
        int ticks = TICKS_PER_SECOND * options.warmup;
        for (int tick = 1; tick <= ticks; tick++) {
            double part = Math.min(1, Math.pow(1.25 * tick / ticks, 2));
            clients.messagesPerSecond = 1000 * Math.max(1, options.rates.getFirst() * part);
            Thread.sleep(TICK_MILLIS);
        }
    }

    private ThinStep measure(int offered, ThinNodes nodes, List<ThinSource> sources)
            throws IOException, InterruptedException {
        List<ThinCounts> counts = sources.stream().map(source -> source.counts).toList();
        nodes.threadUse();
        counts.forEach(one -> one.drainInto(new Histogram(2), new Histogram(2)));
        long beganMillis = System.currentTimeMillis();
        long loadMillis = ownCpuMillis();
        var delays = new Histogram(2);
        var p99s = new ArrayList<Long>();
        long acknowledged = 0;
        for (int second = 0; second < options.seconds; second++) {
            Thread.sleep(1000);
            var acknowledgements = new Histogram(2);
            var deliveries = new Histogram(2);
            counts.forEach(one -> one.drainInto(acknowledgements, deliveries));
            Histogram last = options.fanOut() > 0 ? deliveries : acknowledgements;
            delays.add(last);
            // A second in which nothing came is the worst, and not the best.
            p99s.add(last.getTotalCount() == 0 ? 1_000_000 : last.getValueAtPercentile(99));
            acknowledged += acknowledgements.getTotalCount();
        }
        double seconds = (System.currentTimeMillis() - beganMillis) / 1e3;
        List<Map<String, ThreadUse>> threads = nodes.threadUse();
        threads.forEach(kinds -> kinds.replaceAll((_, use) -> use.times(1 / seconds)));
        return new ThinStep(
                offered,
                acknowledged / seconds,
                delays.getValueAtPercentile(50) / 1e3,
                delays.getValueAtPercentile(99) / 1e3,
                ThinStep.median(p99s, micros -> micros / 1e3),
                (ownCpuMillis() - loadMillis) / 1e3 / seconds,
                lossesSinceTheLastStep(counts) + shortfall(delays.getTotalCount(), acknowledged),
                threads,
                nodes.stagesSince(beganMillis - 500));
    }

    /** A delivery that never comes has no delay, so the line must say so. With one member alone it is not known how many are due. */
    private String shortfall(long delivered, long acknowledged) {
        double due = (double) options.fanOut() * acknowledged;
        return options.isAlone() || delivered >= 0.97 * due ? "" : " delivered=" + (int) (100 * delivered / due) + "%";
    }

    private static String lossesSinceTheLastStep(List<ThinCounts> counts) {
        long refused = 0;
        long closed = 0;
        var reasons = new TreeSet<Refusal>();
        for (ThinCounts one : counts) {
            refused += one.refused.sumThenReset();
            closed += one.closed.sum();
            reasons.addAll(one.reasons);
            one.reasons.clear();
        }
        return refused + closed == 0 ? "" : " lost=" + refused + "/" + closed + reasons;
    }

    private static long ownCpuMillis() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis();
    }
}
