package org.tallystick.bench.report;

import static org.tallystick.bench.report.Formats.count;
import static org.tallystick.bench.report.Formats.millis;
import static org.tallystick.bench.report.Formats.number;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallystick.bench.folder.HostResult;
import org.tallystick.bench.workload.Workload;
import org.tallystick.node.stages.Stage;
import org.tallystick.node.stages.StageTimes.Percentiles;

/** The report as one page that needs no other file and no network. */
public final class HtmlReport {
    private final RunReport report;
    private final StringBuilder page = new StringBuilder();

    private HtmlReport(RunReport report) {
        this.report = report;
    }

    public static String of(RunReport report) throws IOException {
        var html = new HtmlReport(report);
        html.head();
        html.tables();
        report.streams().forEach(html::streamPlots);
        html.stages();
        html.resourcePlots();
        return html.page.append("</html>\n").toString();
    }

    private void head() throws IOException {
        RunReport.Run run = report.run();
        RunReport.Summary summary = report.summary();
        RunReport.Totals totals = summary.totals();
        String title = escape(run.workload() + " on " + run.target());
        page.append("<!doctype html>\n<html lang='en'><meta charset='utf-8'>")
                .append("<meta name='viewport' content='width=device-width'>")
                .append(tag("title", title))
                .append(tag("style", style()))
                .append(tag("h1", title))
                .append(tag("p", escape(TextSummary.setting(run) + ". Started " + run.startedAt() + ".")))
                .append("<p class='note %s'>".formatted(report.checker().isClean() ? "good" : "bad"))
                .append(escape("Checker: " + report.checker().summary()))
                .append("</p>");
        TextSummary.warnings(report)
                .forEach(warning -> page.append("<p class='note warning'>")
                        .append(escape(warning))
                        .append("</p>"));
        page.append("<div class='tiles'>");
        tile(millis(totals.deliveryP99Ms()), "delivery p99");
        tile(millis(totals.deliveryP50Ms()), "delivery p50");
        tile(number(summary.brokerCpuSeconds()) + " s", "brokers' CPU");
        tile(number(summary.clientCpuSeconds()) + " s", "clients' CPU");
        tile(number(summary.brokerPeakRssMb()) + " MB", "memory, worst member");
        tile(number(summary.diskPeakMb()) + " MB", "disk, worst member");
        tile(count(summary.leaderChanges()), "leader changes");
        page.append("</div>\n");
        TextSummary.findings(report)
                .forEach((label, text) -> page.append(tag("p", tag("b", label + ": ") + escape(text))));
    }

    private static String style() throws IOException {
        try (InputStream in = Objects.requireNonNull(HtmlReport.class.getResourceAsStream("report.css"))) {
            return new String(in.readAllBytes(), StandardCharsets.UTF_8);
        }
    }

    private void tile(String value, String label) {
        page.append(tag("div", tag("b", value) + label));
    }

    private void tables() {
        table(
                "Stream|Offered|Acknowledged|Failed|Delivered|Undelivered|Ack p99|Delivery p50|p99|p99.9|Max",
                report.streams().entrySet().stream().map(stream -> {
                    RunReport.Totals totals = stream.getValue().totals();
                    return List.of(
                            stream.getKey(),
                            count(totals.offered()),
                            count(totals.acknowledged()),
                            count(totals.failed()),
                            count(totals.delivered()),
                            count(totals.undelivered()),
                            millis(totals.ackP99Ms()),
                            millis(totals.deliveryP50Ms()),
                            millis(totals.deliveryP99Ms()),
                            millis(totals.deliveryP999Ms()),
                            millis(totals.deliveryMaxMs()));
                }));
        if (!report.faults().isEmpty()) {
            table(
                    "Fault|Members|At|For|Fired|Partitions led|Resumed in|Affected p99|Others' p99 before|during|after",
                    report.faults().stream()
                            .map(fault -> List.of(
                                    fault.action(),
                                    Formats.members(fault.members()),
                                    number(fault.at()) + " s",
                                    number(fault.duration()) + " s",
                                    count(fault.fired()),
                                    count(fault.partitionsLed()),
                                    millis(fault.resumeMs()),
                                    millis(fault.affectedP99Ms()),
                                    millis(fault.beforeP99Ms()),
                                    millis(fault.othersP99Ms()),
                                    millis(fault.afterP99Ms()))));
            table(
                    "Fault|At|Longest message|Worst 5 s|for the others|once settled|after its end|for the others|All resumed after its end",
                    report.faults().stream().map(HtmlReport::windowsOf));
        }
        table(
                "From|Offered a second|Acknowledged a second|Leader changes",
                report.course().by10s().stream()
                        .map(stretch -> List.of(
                                stretch.from() + " s",
                                number(stretch.offered()),
                                number(stretch.goodput()),
                                count(stretch.leaderChanges()))));
    }

    private static List<String> windowsOf(RunReport.FaultReport fault) {
        RunReport.Phase settled = fault.settled();
        return List.of(
                fault.action(),
                number(fault.at()) + " s",
                millis(fault.during().all().maxMs()),
                TextSummary.window(fault.during().all()),
                TextSummary.window(fault.during().others()),
                settled == null ? "-" : TextSummary.window(settled.all()),
                TextSummary.window(fault.after().all()),
                TextSummary.window(fault.after().others()),
                millis(fault.resumeAfterEndMs()));
    }

    private void table(String headings, Stream<List<String>> rows) {
        page.append(tag(
                "table",
                row("th", List.of(headings.split("\\|")))
                        + rows.map(cells -> row("td", cells)).collect(Collectors.joining())));
    }

    private static String row(String kind, List<String> cells) {
        return tag("tr", cells.stream().map(cell -> tag(kind, escape(cell))).collect(Collectors.joining()));
    }

    private void streamPlots(String name, RunReport.StreamReport stream) {
        List<RunReport.Period> seconds = stream.seconds();
        page.append(tag("h2", escape("Stream " + name)));
        page.append(plot("Latency, by intended time", Plot.Axis.MILLIS)
                .line(
                        "delivery p99",
                        seconds.stream().mapToDouble(second -> second.delivery().p99Ms()))
                .line(
                        "delivery max",
                        seconds.stream().mapToDouble(second -> second.delivery().maxMs()))
                .line(
                        "delivery p50",
                        seconds.stream().mapToDouble(second -> second.delivery().p50Ms()))
                .line(
                        "acknowledgement p99",
                        seconds.stream().mapToDouble(second -> second.ack().p99Ms()))
                .svg());
        page.append(plot("Messages a second", Plot.Axis.LINEAR)
                .line("offered", seconds.stream().mapToDouble(RunReport.Period::offered))
                .line("failed", seconds.stream().mapToDouble(RunReport.Period::failed))
                .line(
                        "acknowledged",
                        Arrays.stream(stream.acknowledgedByClock()).asDoubleStream())
                .line("delivered", Arrays.stream(stream.deliveredByClock()).asDoubleStream())
                .svg());
        if (!stream.returning().isEmpty()) {
            Plot lag = plot("Lag of returning subscribers, in messages", Plot.Axis.LINEAR);
            for (RunReport.ReturningGroup group : stream.returning()) {
                lag.line(
                        "group %d (catch-up: %s)".formatted(group.group(), millis(1000 * group.catchUpSeconds())),
                        Arrays.stream(group.lagMessages()).asDoubleStream());
            }
            page.append(lag.svg());
        }
    }

    private void stages() {
        StageReport stages = report.stages();
        if (stages.usual().isEmpty()) {
            return;
        }
        page.append(tag("h2", "Where slices spent their time"));
        table(
                "Ended at|Home|Partition|Leader (view)|total|"
                        + Stage.OF_A_SLICE.stream().map(Stage::toString).collect(Collectors.joining("|")),
                stages.slowestRows());
        List<Stage> others = List.of(Stage.DELIVER, Stage.PEER_INBOX, Stage.PEER_SEND, Stage.SYNC);
        page.append(stages.ofMiddleNode(
                        plot("Median of each stage, at the middle node", Plot.Axis.MILLIS),
                        Stage.OF_A_SLICE,
                        Percentiles::p50Micros)
                .svg());
        for (List<Stage> some : List.of(Stage.OF_A_SLICE, others)) {
            page.append(stages.ofMiddleNode(
                            plot("p99 of each stage, at the middle node", Plot.Axis.MILLIS),
                            some,
                            Percentiles::p99Micros)
                    .svg());
        }
        page.append("<details><summary>Each stage at each node</summary>");
        stages.usual()
                .keySet()
                .forEach(stage -> page.append(stages.ofEachNode(plot("p99 of " + stage, Plot.Axis.MILLIS), stage)
                        .svg()));
        page.append("</details>");
    }

    private void resourcePlots() {
        List<RunReport.GeneratorSecond> generator = report.generator().seconds();
        page.append(tag("h2", "Machines"));
        page.append(plot("CPU, in cores", Plot.Axis.LINEAR)
                .line("all brokers", IntStream.range(0, generator.size()).mapToDouble(this::brokerCpu))
                .line("all clients", generator.stream().mapToDouble(RunReport.GeneratorSecond::cpuSeconds))
                .svg());
        memberPlot("CPU of each member, in cores", HostResult.Second::cpuSeconds);
        memberPlot("Memory, in MB", HostResult.Second::rssMb);
        memberPlot("Disk space, in MB", HostResult.Second::diskMb);
        memberPlot("Sent, in MB a second", second -> second.bytesSent() / (double) (1 << 20));
        memberPlot("Leader changes a second", HostResult.Second::leaderChanges);
        page.append(plot("How late the generator ran", Plot.Axis.MILLIS)
                .line("p99", generator.stream().mapToDouble(RunReport.GeneratorSecond::lateP99Ms))
                .svg());
    }

    /** Of values by second, with the warm-up and the faults marked. */
    private Plot plot(String title, Plot.Axis axis) {
        var plot = new Plot(title, Plot.Axis.SECONDS, axis);
        if (report.run().warmup() > 0) {
            plot.band("warm-up", 0, report.run().warmup(), false);
        }
        for (RunReport.FaultReport fault : report.faults()) {
            if (fault.at() < report.run().endedAt()) {
                plot.band(
                        fault.action() + " " + Formats.members(fault.members()),
                        fault.at(),
                        fault.at() + fault.duration(),
                        true);
            }
        }
        return plot;
    }

    private double brokerCpu(int second) {
        return report.members().stream()
                .filter(member -> second < member.seconds().size())
                .mapToDouble(member -> member.seconds().get(second).cpuSeconds())
                .sum();
    }

    private void memberPlot(String title, ToDoubleFunction<HostResult.Second> value) {
        Plot plot = plot(title, Plot.Axis.LINEAR);
        report.members()
                .forEach(member -> plot.line(
                        nameOf(member.member()), member.seconds().stream().mapToDouble(value)));
        page.append(plot.svg());
    }

    static String nameOf(int node) {
        int group = node / Workload.MEMBERS;
        return "member " + node % Workload.MEMBERS + (group == 0 ? "" : " in group " + group);
    }

    private static String tag(String name, String html) {
        return "<" + name + ">" + html + "</" + name + ">";
    }

    static String escape(String text) {
        return text.replace("&", "&amp;").replace("<", "&lt;").replace(">", "&gt;");
    }
}
