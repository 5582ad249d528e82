package org.tallystick.bench.goals;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Arrays;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.tallystick.bench.report.LatencyWindows;
import org.tallystick.bench.workload.Workload;

/** Works out a run's figures from its {@code report.json}. It reads loosely, as an older commit may have written that. */
final class RunFigures {
    private static final int WINDOW_SECONDS = 5;
    /** How long after a lie begins the exchange has to be back to normal. */
    private static final int GRACE_SECONDS = 10;

    private final JsonNode report;
    private final RunLine line;
    private final int warmup;
    private final int seconds;
    private final List<JsonNode> faults;
    /** Of the first stream. A second one is the flood. */
    private final JsonNode stream;

    private final LatencyWindows latencies = new LatencyWindows();

    RunFigures(JsonNode report, RunLine line) {
        this.report = report;
        this.line = line;
        warmup = (int) Math.ceil(number("/run/warmup"));
        seconds = (int) number("/run/seconds");
        faults = report.path("faults").valueStream().toList();
        stream = report.path("streams").elements().next();
        for (JsonNode period : stream.path("seconds")) {
            latencies.add(
                    period.path("second").intValue(),
                    period.at("/delivery/histogram").asText(),
                    period.at("/delivery/samples").longValue());
        }
    }

    /** In a report, null stands for infinite. */
    private static double number(JsonNode value) {
        return value.isNull() ? Double.POSITIVE_INFINITY : value.asDouble(Double.NaN);
    }

    private double number(String path) {
        return number(report.at(path));
    }

    /** The figures that every run has. */
    void usual() {
        double messages = report.path("streams")
                .valueStream()
                .flatMap(each -> each.path("seconds").valueStream().skip(warmup))
                .mapToDouble(period -> period.path("acknowledged").doubleValue())
                .sum();
        line.put("scale", number("/run/scale"));
        line.put("rate", messages / (seconds - warmup));
        line.put("p50_ms", number(stream.path("delivery_p50_ms")));
        line.put("p99_ms", number(stream.path("delivery_p99_ms")));
        line.put("max_ms", number(stream.path("delivery_max_ms")));
        line.put("failed", number(stream.path("failed")));
        line.put("undelivered", number("/summary/undelivered"));
        line.put("violations", number("/summary/violations"));
        line.put(
                "problems",
                (double) report.path("problems").size()
                        + faults.stream()
                                .filter(fault -> fault.path("fired").longValue() == 0)
                                .count());
        line.put("broker_cpu_s", number("/summary/broker_cpu_seconds"));
        line.put("per_cpu_s", messages / number("/summary/broker_cpu_seconds"));
        line.put("client_us", 1e6 * number("/summary/client_cpu_seconds") / messages);
        line.put("checks", number("/costs/signature_checks_per_message"));
        line.put("signings", number("/costs/signings_per_message"));
        line.put("rss_mb", number("/summary/broker_peak_rss_mb"));
        line.put("leader_changes", number("/summary/leader_changes"));
        line.put("busy", number("/generator/machine_busy"));
        line.put("late_ms", number("/generator/late_p99_ms"));
        line.put(
                "p99_by_5s",
                IntStream.range(0, seconds / WINDOW_SECONDS)
                        .mapToDouble(window -> latencies.p99Ms(window * WINDOW_SECONDS, (window + 1) * WINDOW_SECONDS))
                        .toArray());
    }

    /** What a comparison of two versions shows besides {@link #usual}. A figure that an older report lacks is left out. */
    void compared(double p99Ms) {
        List<JsonNode> nodes = report.path("members").valueStream().toList();
        double[] nodeCores = Arrays.stream(sumBySecond(nodes, "cpu_seconds"))
                .map(sum -> sum / nodes.size())
                .toArray();
        double[] offered = sumBySecond(report.path("streams").valueStream().toList(), "offered");
        RateSteps rates = RateSteps.of(warmup, seconds, offered, nodeCores, latencies);
        line.put("node_us", 1e6 / line.get("per_cpu_s") / Workload.MEMBERS);
        line.put("fixed_cores", rates.fixedCores());
        line.put("further_us", rates.microsPerFurtherMessage());
        line.put("held_rate", rates.highestRateWithin(p99Ms));
        for (int i = 0; rates.steps().size() > 1 && i < rates.steps().size(); i++) {
            RateSteps.Step step = rates.steps().get(i);
            line.put("p99_ms_at_" + RunLine.format(step.rate(), 2), step.p99Ms());
            line.put("cores_at_" + RunLine.format(step.rate(), 2), step.nodeCores());
        }
        report.at("/costs/bytes_per_message").forEachEntry((name, value) -> line.put(name + "_bytes", number(value)));
        for (JsonNode fault : faults) {
            String name = fault.path("do").asText() + "_" + fault.path("at").asText();
            line.put(name + "_max_ms", number(fault.at("/during/all/max_ms")));
            line.put(name + "_others_ratio", number(fault.at("/during/others/ratio")));
            line.put(name + "_after_max_ms", number(fault.at("/after/all/max_ms")));
        }
    }

    private double[] sumBySecond(List<JsonNode> series, String figure) {
        return IntStream.range(0, seconds)
                .mapToDouble(second -> series.stream()
                        .mapToDouble(each ->
                                each.path("seconds").path(second).path(figure).doubleValue())
                        .sum())
                .toArray();
    }

    /**
     * The unacknowledged messages in the last quarter after the warm-up, over those in the second. Latencies would not do:
     * a backlog drains quickly once the load has ended, so the last messages of a run that fell behind look the fastest.
     */
    void growth() {
        var waiting = new double[seconds];
        for (int second = 0; second < seconds; second++) {
            waiting[second] = (second == 0 ? 0 : waiting[second - 1])
                    + stream.path("seconds").path(second).path("offered").doubleValue()
                    - stream.path("acknowledged_by_clock").path(second).doubleValue();
        }
        int quarter = (seconds - warmup) / 4;
        line.put(
                "growth",
                Arrays.stream(waiting, seconds - quarter, seconds).sum()
                        / Arrays.stream(waiting, warmup + quarter, warmup + 2 * quarter)
                                .sum());
    }

    void floor() {
        line.put("floor_ms", number("/floor/p99_ms"));
        line.put("over_floor", number("/floor/p99_ratio"));
    }

    void pauses() {
        line.put("resume_one_ms", number("/faults/0/resume_ms"));
        line.put("resume_two_ms", number("/faults/1/resume_ms"));
        line.put(
                "others_ratio",
                worst(faults.stream()
                        .mapToDouble(
                                fault -> number(fault.path("others_p99_ms")) / number(fault.path("before_p99_ms")))));
        line.put(
                "return_ratio",
                worst(faults.stream()
                        .mapToDouble(
                                fault -> number(fault.path("after_p99_ms")) / number(fault.path("before_p99_ms")))));
        line.put(
                "memory_ratio",
                largest("rss_mb", start(faults.getFirst()), seconds)
                        / largest("rss_mb", warmup, start(faults.getFirst())));
    }

    void lies() {
        double[] ratios = faults.stream()
                .mapToDouble(fault -> latencies.p99Ms(start(fault) + GRACE_SECONDS, end(fault)) / normalP99Ms())
                .toArray();
        line.put("settled_ratio", worst(DoubleStream.of(ratios)));
        line.put("settled_ratios", ratios);
        line.put(
                "deposed",
                worst(faults.stream()
                        .filter(fault -> fault.path("do").asText().equals("spam"))
                        .mapToDouble(fault -> number(fault.path("others_deposed")))));
    }

    void blackouts() {
        double[] resumed = faults.stream().mapToDouble(this::secondsToResume).toArray();
        line.put("resume_s", worst(DoubleStream.of(resumed)));
        line.put("resumes_s", resumed);
        line.put(
                "cleared_ratio",
                worst(IntStream.range(0, faults.size())
                        .map(index -> index + 1 < faults.size() ? start(faults.get(index + 1)) - 1 : seconds)
                        .mapToDouble(to -> latencies.p99Ms(to - WINDOW_SECONDS, to) / normalP99Ms())));
    }

    /** From the fault's end, when killed nodes are only being started, to the end of the first second at half of the rate. */
    private double secondsToResume(JsonNode fault) {
        return IntStream.range(end(fault), seconds)
                .filter(second -> 2
                                * stream.path("acknowledged_by_clock")
                                        .path(second)
                                        .longValue()
                        >= stream.path("seconds").path(second).path("offered").longValue())
                .mapToDouble(second -> second + 1 - end(fault))
                .findFirst()
                .orElse(Double.POSITIVE_INFINITY);
    }

    void flood() {
        JsonNode flood = report.at("/streams/flood");
        // Its first two seconds go into filling the queues.
        double[] accepted = flood.path("seconds")
                .valueStream()
                .filter(period -> period.path("offered").longValue() > 0)
                .skip(2)
                .mapToDouble(period -> flood.path("acknowledged_by_clock")
                        .path(period.path("second").intValue())
                        .doubleValue())
                .sorted()
                .toArray();
        line.put("others_worst_ms", latencies.worstP99Ms(warmup, seconds));
        if (accepted.length > 0) {
            line.put("flood_rate", accepted[accepted.length / 2]);
            line.put("flood_dip", accepted[0] / accepted[accepted.length / 2]);
        }
    }

    void catchUp() {
        line.put("catch_up_s", number("/catch_up_seconds"));
        line.put(
                "live_ratio",
                number("/during_catch_up/live_worst_p99_ms") / number("/during_catch_up/live_before_p99_ms"));
        line.put("memory_ratio", number("/during_catch_up/memory_ratio"));
    }

    /** @param retainedMb the payload that retention must keep at this rate */
    void diskUse(double retainedMb, double journalMb) {
        line.put("disk_mb", number("/summary/disk_peak_mb"));
        line.put(
                "disk_growth",
                largest("disk_mb", 2 * seconds / 3, seconds) / largest("disk_mb", seconds / 3, 2 * seconds / 3));
        line.put("disk_ratio", (number("/summary/disk_peak_mb") - journalMb) / retainedMb);
    }

    private double normalP99Ms() {
        return latencies.p99Ms(warmup, start(faults.getFirst()) - 1);
    }

    /** Of any member, in those seconds. */
    private double largest(String figure, int from, int to) {
        return worst(report.path("members")
                .valueStream()
                .flatMap(
                        member -> member.path("seconds").valueStream().limit(to).skip(from))
                .mapToDouble(second -> second.path(figure).doubleValue()));
    }

    private static double worst(DoubleStream values) {
        return values.max().orElse(Double.NaN);
    }

    private static int start(JsonNode fault) {
        return fault.path("at").intValue();
    }

    private static int end(JsonNode fault) {
        return start(fault) + fault.path("for").intValue();
    }
}
