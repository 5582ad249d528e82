package org.tallystick.bench.report;

import static org.tallystick.bench.report.Formats.count;
import static org.tallystick.bench.report.Formats.millis;
import static org.tallystick.bench.report.Formats.number;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.tallystick.bench.workload.Workload;
import org.tallystick.node.stages.Stage;

/** The few lines that end a run in the terminal. */
public final class TextSummary {
    private static final int THREADS_LISTED = 10;

    private TextSummary() {}

    public static String of(RunReport report) {
        var lines = new ArrayList<String>();
        RunReport.Summary summary = report.summary();
        RunReport.Totals totals = summary.totals();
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
        lines.add("  clients     %s CPU s; generator late by %s at the median, with its 1 ms tick, and %s at p99"
                .formatted(
                        number(summary.clientCpuSeconds()),
                        millis(report.generator().lateP50Ms()),
                        millis(report.generator().lateP99Ms())));
        findings(report).forEach((label, text) -> lines.add("  %-11s %s".formatted(label, text)));
        report.faults().forEach(fault -> lines.add(fault(fault)));

        lines.add("  checker     " + report.checker().summary().replace("\n", "\n  "));
        warnings(report).forEach(warning -> lines.add("  WARNING     " + warning));
        return String.join("\n", lines);
    }

    private static String busiestThreads(RunReport.Costs costs, Function<RunReport.ThreadCost, String> figure) {
        return costs.threads().entrySet().stream()
                .sorted(Comparator.comparingDouble(kind -> -kind.getValue().microsPerMessage()))
                .limit(THREADS_LISTED)
                .map(kind -> kind.getKey() + " " + figure.apply(kind.getValue()))
                .collect(Collectors.joining(", "));
    }

    /** The figures that are worked out from others, in words, by their labels. */
    static Map<String, String> findings(RunReport report) {
        var findings = new LinkedHashMap<String, String>();
        RunReport.Costs costs = report.costs();
        findings.put(
                "cost",
                "%s messages per broker CPU-second; clients use %s us of CPU per message, of which the generator takes %s"
                        .formatted(
                                number(costs.messagesPerBrokerCpuSecond()),
                                number(costs.clientCpuMicrosPerMessage()),
                                number(costs.generatorCpuMicrosPerMessage())));
        if (costs.messages() > 0 && !costs.threads().isEmpty()) {
            findings.put(
                    "threads",
                    busiestThreads(costs, kind -> "%.1f".formatted(kind.microsPerMessage()))
                            + " (us per message in a node)");
            findings.put(
                    "wake-ups", busiestThreads(costs, kind -> "%.0f".formatted(kind.runsPerSecond())) + " (a second)");
        }
        if (!report.stages().usual().isEmpty()) {
            findings.put(
                    "stages",
                    report.stages().usual().entrySet().stream()
                            .filter(stage -> Stage.OF_A_SLICE.contains(stage.getKey()) || stage.getKey() == Stage.SYNC)
                            .map(stage -> "%s %.1f"
                                    .formatted(stage.getKey(), stage.getValue().p50Ms()))
                            .collect(Collectors.joining(", ", "", " (median ms)")));
        }
        RunReport.Bytes bytes = costs.bytesPerMessage();
        findings.put(
                "bytes",
                "for a message, a member wrote %s to disk, sent %s and allocated %s; clients allocated %s"
                        .formatted(
                                number(bytes.written()),
                                number(bytes.sent()),
                                number(bytes.allocated()),
                                number(bytes.clientsAllocated())));
        findings.put(
                "core waits",
                "the brokers' threads waited %s s for a core, and the clients' %s s"
                        .formatted(
                                number(report.summary().brokerCoreWaitSeconds()),
                                number(report.summary().clientCoreWaitSeconds())));
        if (!report.slowestClients().subscribers().isEmpty()) {
            findings.put("slowest", report.slowestClients().describeSubscribers());
        }
        if (!report.slowestClients().threads().isEmpty()) {
            findings.put("fullest", report.slowestClients().describeThreads());
        }
        if (costs.signatureChecks() + costs.signings() > 0) {
            findings.put(
                    "signatures",
                    "all brokers checked %s (%s per message) and made %s (%s per message)"
                            .formatted(
                                    count(costs.signatureChecks()),
                                    number(costs.signatureChecksPerMessage()),
                                    count(costs.signings()),
                                    number(costs.signingsPerMessage())));
        }
        RunReport.Floor floor = report.floor();
        if (floor != null) {
            findings.put(
                    "floor",
                    "five one-way trips alone give p50 %s, p99 %s; the p99 was %s times that"
                            .formatted(millis(floor.p50Ms()), millis(floor.p99Ms()), number(floor.p99Ratio())));
        }
        RunReport.Disturbance felt = report.duringCatchUp();
        if (felt != null) {
            findings.put(
                    "catch-up",
                    "%s; live p99 in the worst 5 s %s (before: %s); broker memory %s times what it was"
                            .formatted(
                                    millis(1000 * report.catchUpSeconds()),
                                    millis(felt.liveWorstP99Ms()),
                                    millis(felt.liveBeforeP99Ms()),
                                    number(felt.memoryRatio())));
        }
        addCourse(report.course(), findings);
        return findings;
    }

    private static void addCourse(RunReport.Course course, Map<String, String> findings) {
        findings.put(
                "course",
                "p99 %s while calm, and %s in the worst 5 s"
                        .formatted(millis(course.calm().p99Ms()), window(course.worst())));
        if (!course.backlogs().isEmpty()) {
            findings.put(
                    "backlogs",
                    course.backlogs().stream()
                            .map(backlog -> "%d to %s s, normal again at %s s"
                                    .formatted(backlog.from(), number(backlog.endedAt()), number(backlog.normalAt())))
                            .collect(Collectors.joining("; ")));
        }
        for (RunReport.Job job : course.jobs()) {
            findings.put(
                    "job " + job.stream(),
                    "p99 %s in its first second, and at worst %s times the others'; theirs in the worst 5 s %s"
                            .formatted(millis(job.firstSecondP99Ms()), number(job.overOthers()), window(job.others())));
        }
    }

    static String window(RunReport.Window window) {
        return "%s (%s times)".formatted(millis(window.p99Ms()), number(window.ratio()));
    }

    static String setting(RunReport.Run run) {
        return "scale %s, client scale %s, %s publishers, %s subscribers, %s partitions, verification %s, data %s%s%s"
                .formatted(
                        number(run.scale()),
                        number(run.clientScale()),
                        count(run.publishers()),
                        count(run.subscribers()),
                        count(run.partitions()),
                        run.shareVerification() ? "shared within each process" : "not shared",
                        run.dataInMemory() ? "in memory" : "on disk",
                        run.encrypted() ? ", encrypted" : "",
                        Workload.MEMBERS == 7 ? "" : ", only " + Workload.MEMBERS + " members");
    }

    static List<String> warnings(RunReport report) {
        var warnings = new ArrayList<>(report.problems());
        RunReport.Totals totals = report.summary().totals();
        if (totals.failed() + totals.undelivered() > 0) {
            warnings.add(("Not every message arrived: %s failed, so were never acknowledged, and %s deliveries of"
                            + " acknowledged messages had not come by the deadline. Of those, %s were late and %s are missing.")
                    .formatted(
                            count(totals.failed()),
                            count(totals.undelivered()),
                            count(totals.late()),
                            count(totals.missing())));
        }
        if (report.run().readBackFrom().isEmpty()) {
            warnings.add("The log was not read back, so a member that lost messages would go unnoticed.");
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

    private static String latencies(RunReport.Totals totals) {
        return "delivery p50 %s, p99 %s, max %s; acknowledgement p99 %s"
                .formatted(
                        millis(totals.deliveryP50Ms()),
                        millis(totals.deliveryP99Ms()),
                        millis(totals.deliveryMaxMs()),
                        millis(totals.ackP99Ms()));
    }

    private static String fault(RunReport.FaultReport fault) {
        return "  %-11s %s at %s s: fired %s, resumed in %s, longest %s; worst p99 %s, the others' %s"
                        .formatted(
                                fault.action(),
                                Formats.members(fault.members()),
                                number(fault.at()),
                                count(fault.fired()),
                                millis(fault.resumeMs()),
                                millis(fault.during().all().maxMs()),
                                window(fault.during().all()),
                                window(fault.during().others()))
                + leaving("publishers", fault.timeline().publishers())
                + leaving("subscribers", fault.timeline().subscribers());
    }

    private static String leaving(String who, RunReport.Leaving leaving) {
        return leaving.moved() == 0
                ? ""
                : "%n%14s%d of %d %s there moved: the first after %s, half after %s, the last after %s"
                        .formatted(
                                "",
                                leaving.moved(),
                                leaving.clients(),
                                who,
                                millis(leaving.firstMs()),
                                millis(leaving.medianMs()),
                                millis(leaving.lastMs()));
    }
}
