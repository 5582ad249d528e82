package org.tallystick.bench.report;

import static org.tallystick.bench.report.Formats.count;
import static org.tallystick.bench.report.Formats.millis;
import static org.tallystick.bench.report.Formats.number;

import java.util.ArrayList;
import java.util.List;

/** The few lines that end a run in the terminal. */
public final class TextSummary {
    private TextSummary() {}

    public static String of(Report report) {
        var lines = new ArrayList<String>();
        Report.Summary summary = report.summary();
        Report.Totals totals = summary.totals();
        lines.add(report.run().workload() + " on " + report.run().target() + ": " + setting(report.run()));
        lines.add("  messages    %s offered, %s acknowledged, %s failed; %s delivered, %s undelivered"
                .formatted(
                        count(totals.offered()),
                        count(totals.acknowledged()),
                        count(totals.failed()),
                        count(totals.delivered()),
                        count(totals.undelivered())));
        lines.add("  latency     " + latencies(totals));
        if (report.streams().size() > 1) {
            report.streams()
                    .forEach((name, stream) -> lines.add("    %-9s %s; %s failed"
                            .formatted(
                                    name,
                                    latencies(stream.totals()),
                                    count(stream.totals().failed()))));
        }
        lines.add("  brokers     %s CPU s; at worst %s MB memory and %s MB disk; %s leader changes"
                .formatted(
                        number(summary.brokerCpuSeconds()),
                        number(summary.brokerPeakRssMb()),
                        number(summary.diskPeakMb()),
                        count(summary.leaderChanges())));
        lines.add("  clients     %s CPU s; generator late by %s at p99"
                .formatted(
                        number(summary.clientCpuSeconds()),
                        millis(report.generator().lateP99Ms())));
        report.faults().forEach(fault -> lines.add(fault(fault)));
        if (report.streams().values().stream()
                .anyMatch(stream -> !stream.returning().isEmpty())) {
            lines.add("  catch-up    " + millis(1000 * report.catchUpSeconds()));
        }
        lines.add("  checker     " + report.checker().summary().replace("\n", "\n  "));
        warnings(report).forEach(warning -> lines.add("  WARNING     " + warning));
        return String.join("\n", lines);
    }

    static String setting(Report.Run run) {
        return "scale %s, client scale %s, %s publishers, %s subscribers, %s partitions, verification %s"
                .formatted(
                        number(run.scale()),
                        number(run.clientScale()),
                        count(run.publishers()),
                        count(run.subscribers()),
                        count(run.partitions()),
                        run.shareVerification() ? "shared within each process" : "not shared");
    }

    static List<String> warnings(Report report) {
        var warnings = new ArrayList<>(report.problems());
        Report.Totals totals = report.summary().totals();
        if (totals.failed() + totals.undelivered() > 0) {
            warnings.add("Not every message arrived: %s failed, and %s deliveries are missing."
                    .formatted(count(totals.failed()), count(totals.undelivered())));
        }
        if (report.generator().bottleneck()) {
            warnings.add("The generator was a bottleneck: "
                    + String.join("; ", report.generator().reasons()) + ".");
        }
        if (!report.generator().errors().isEmpty()) {
            warnings.add("Clients reported %s errors, such as: %s"
                    .formatted(
                            count(report.generator().counts().errors()),
                            report.generator().errors().getFirst()));
        }
        report.faults().stream()
                .filter(fault -> fault.fired() == 0)
                .forEach(fault ->
                        warnings.add("%s at %s s never took effect.".formatted(fault.action(), number(fault.at()))));
        return warnings;
    }

    private static String latencies(Report.Totals totals) {
        return "delivery p50 %s, p99 %s, max %s; acknowledgement p99 %s"
                .formatted(
                        millis(totals.deliveryP50Ms()),
                        millis(totals.deliveryP99Ms()),
                        millis(totals.deliveryMaxMs()),
                        millis(totals.ackP99Ms()));
    }

    private static String fault(Report.FaultReport fault) {
        return "  %-11s %s at %s s: fired %s, resumed in %s; the others' p99 %s (before: %s)"
                .formatted(
                        fault.action(),
                        Formats.members(fault.members()),
                        number(fault.at()),
                        count(fault.fired()),
                        millis(fault.resumeMs()),
                        millis(fault.othersP99Ms()),
                        millis(fault.beforeP99Ms()));
    }
}
