package org.tallystick.bench.report;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.bench.Workloads;
import org.tallystick.bench.broker.MemberUse;
import org.tallystick.bench.folder.Cohort;
import org.tallystick.bench.folder.HostResult;
import org.tallystick.bench.folder.Json;
import org.tallystick.bench.folder.Latencies;
import org.tallystick.bench.folder.LoadResult;
import org.tallystick.bench.folder.Plan;
import org.tallystick.bench.folder.RowFile;
import org.tallystick.bench.folder.RunFolder;
import org.tallystick.bench.folder.ThreadUse;
import org.tallystick.bench.schedule.PlannedMessage;
import org.tallystick.bench.schedule.PublisherPlan;
import org.tallystick.bench.schedule.RunLayout;
import org.tallystick.bench.schedule.SubscriberPlan;
import org.tallystick.bench.workload.Interval;
import org.tallystick.bench.workload.Workload;
import org.tallystick.bench.workload.WorkloadParser;
import org.tallystick.checker.HistoryVerdict;
import org.tallystick.checker.Violation;

/** Makes up the records of a run whose figures are known, and reads them back from the report. */
class ReportBuilderTest {
    private static final long NEVER = -1;
    private static final long SECOND = 1_000_000;
    private static final String STREAM =
            "topics: 2, partitions: 7, publishers: 10, rate: [[0, 200]], size: [[1, 99, 99]], ";
    private static final String LIVE = STREAM + "subscribers: [{copies: 2, split: 7}]";
    private static final String PAUSE = "faults: [{at: 40, for: 20, do: pause, members: [3]}]";

    private interface Broker {
        /** In microseconds, or NEVER. */
        long latency(PlannedMessage message, PublisherPlan publisher, SubscriberPlan subscriber);
    }

    private final RunFolder folder;
    private Predicate<PlannedMessage> accepts = _ -> true;
    private HistoryVerdict verdict = new HistoryVerdict(Map.of(), Map.of(), List.of(), 0, 0, 0, 0, 0, 0, 0, 0);
    private long latenessMicros = 100;
    private List<MemberUse> memberUses = List.of();
    private double longestWait = 0.1;
    private List<LoadResult.Late> afterTheDeadline = List.of();
    private ToLongFunction<PlannedMessage> ackMicros = _ -> 5000;

    ReportBuilderTest(@TempDir Path root) {
        folder = new RunFolder(root);
    }

    private RunReport run(String stream, String more, Broker broker) throws IOException {
        var plan = new Plan(
                "<test>",
                Workloads.yaml(stream, more),
                1,
                1,
                "tallystick",
                1,
                false,
                false,
                false,
                Map.of(),
                List.of(Cohort.everyone(1)),
                List.of(),
                List.of());
        var layout = new RunLayout(plan.workload());
        Json.write(folder.planFile(), plan);
        Json.write(folder.startFile(), new RunFolder.Start(0));
        List<PlannedMessage> messages = Workloads.messages(layout).stream()
                .filter(accepts)
                .sorted(Comparator.comparingLong(PlannedMessage::intendedMicros))
                .toList();
        var ends = new long[layout.partitionCount()];
        try (var acks = new RowFile(folder.acknowledgementsFile(0));
                var deliveries = new RowFile(folder.deliveriesFile(0))) {
            for (PlannedMessage message : messages) {
                PublisherPlan publisher = layout.publishers().get(message.publisher());
                int partition = message.partition();
                acks.append(
                        publisher.index(),
                        partition,
                        ends[partition]++,
                        message.intendedMicros(),
                        ackMicros.applyAsLong(message));
                for (SubscriberPlan reader : layout.readersOf(partition)) {
                    long latency = broker.latency(message, publisher, reader);
                    if (latency != NEVER) {
                        deliveries.append(
                                reader.index(), partition, publisher.index(), message.intendedMicros(), latency);
                    }
                }
            }
        }
        writeMeasurements(layout, ends);
        return ReportBuilder.of(folder).report(verdict);
    }

    /** Member m uses m cores, m GB and m MB of disk, and sees m leader changes a second. Partition p is led by p mod 7. */
    private void writeMeasurements(RunLayout layout, long[] ends) throws IOException {
        var late = new Latencies();
        late.record(latenessMicros);
        Json.write(
                folder.loadResultFile(0),
                new LoadResult(
                        Long.MAX_VALUE,
                        105 * SECOND,
                        new LoadResult.Counts(0, 0, 0, 0, 0, 0, 0),
                        Collections.nCopies(100, late.encodeFinite()),
                        Collections.nCopies(105, new LoadResult.Second(2, 0.5, 0.5, longestWait, 100, 4000, 0.5)),
                        Map.of("even", new ThreadUse(0.5, 0.1, 9), "odd", new ThreadUse(0.4, 0.6, 9)),
                        layout.subscribers().stream()
                                .collect(Collectors.toMap(
                                        SubscriberPlan::index, each -> each.index() % 2 == 0 ? "even" : "odd")),
                        ends,
                        List.of(),
                        afterTheDeadline,
                        memberUses,
                        List.of()));
        int[] leaders = IntStream.range(0, layout.partitionCount())
                .map(partition -> partition % 7)
                .toArray();
        Json.write(
                folder.hostResultFile(0),
                new HostResult(
                        8,
                        true,
                        List.of(),
                        Workload.ALL_MEMBERS.stream()
                                .map(m -> new HostResult.MemberSeries(
                                        m,
                                        1024.0 * m,
                                        Collections.nCopies(
                                                105,
                                                new HostResult.Second(
                                                        m,
                                                        2 * m,
                                                        1,
                                                        m,
                                                        0,
                                                        m,
                                                        10 * m,
                                                        m,
                                                        200_000,
                                                        600_000,
                                                        Map.of("replica", new ThreadUse(m, 0, 100))))))
                                .toList(),
                        List.of(new HostResult.FaultRecord(
                                0,
                                9,
                                0,
                                0,
                                leaders,
                                IntStream.of(leaders)
                                        .map(leader -> leader == 3 || leader == 4 ? 5 : leader)
                                        .toArray())),
                        leaders,
                        null));
    }

    private static JsonNode json(RunReport report) throws IOException {
        return Json.MAPPER.readTree(Json.MAPPER.writeValueAsString(report));
    }

    @Test
    void theWarmUpCountsButItsLatencyAndCpuDoNot() throws IOException {
        RunReport report = run(
                LIVE,
                "",
                (message, _, reader) -> message.intendedMicros() < 10 * SECOND
                        ? SECOND
                        : reader.copy() == 0 && message.number() % 10 == 0 ? 80_000 : 10_000);
        JsonNode summary = json(report).get("summary");

        long offered = summary.get("offered").longValue();
        assertThat(offered).isEqualTo(Workloads.messages(Workloads.layout(LIVE)).size());
        assertThat(summary.get("acknowledged").longValue()).isEqualTo(offered);
        assertThat(summary.get("delivered").longValue()).isEqualTo(2 * offered);
        Map.of(
                        "failed",
                        0,
                        "undelivered",
                        0,
                        "violations",
                        0,
                        "broker_cpu_seconds",
                        21 * 95,
                        "client_cpu_seconds",
                        2 * 95,
                        "broker_peak_rss_mb",
                        6144,
                        "disk_peak_mb",
                        6,
                        "leader_changes",
                        6 * 105)
                .forEach((key, value) ->
                        assertThat(summary.get(key).asText()).as(key).isEqualTo(value.toString()));
        Map.of("ack_p99_ms", 5.0, "delivery_p50_ms", 10.0, "delivery_p99_ms", 80.0, "delivery_max_ms", 80.0)
                .forEach((key, value) ->
                        assertThat(summary.get(key).doubleValue()).as(key).isCloseTo(value, withinPercentage(1)));
        assertThat(json(report).at("/streams/s/offered").longValue()).isEqualTo(offered);
        assertThat(report.generator().bottleneck()).isFalse();
        assertThat(report.exitCode()).isZero();
    }

    @Test
    void costsArePerMessageAfterTheWarmUp() throws IOException {
        RunReport.Costs costs = run(LIVE, "", (_, _, _) -> 10_000).costs();

        assertThat(costs.messages()).isCloseTo(200 * 90, withinPercentage(3));
        assertThat(costs.messagesPerBrokerCpuSecond()).isEqualTo(costs.messages() / (21.0 * 95));
        assertThat(costs.clientCpuMicrosPerMessage()).isEqualTo(2e6 * 95 / costs.messages());
        assertThat(costs.signatureChecks()).isEqualTo(210 * 95);
        assertThat(costs.signingsPerMessage()).isEqualTo(21.0 * 95 / costs.messages());
        assertThat(costs.threads())
                .containsOnly(Map.entry("replica", new RunReport.ThreadCost(3e6 * 95 / costs.messages(), 100)));
    }

    @Test
    void theFloorIsFiveTripsAndWaitsForNoMoreThanAQuorum() throws IOException {
        RunReport.Floor floor = requireNonNull(run(LIVE, "rtt_ms: [40, 40, 40, 40, 40, 40, 40]", (_, _, _) -> 150_000)
                .floor());
        assertThat(floor.p99Ms()).isCloseTo(100, withinPercentage(1));
        assertThat(floor.p99Ratio()).isCloseTo(1.5, withinPercentage(2));

        var twoFarAway = new FloorFigures(
                new RunLayout(WorkloadParser.parse(Workloads.yaml(LIVE, "rtt_ms: [40, 40, 40, 40, 40, 360, 360]"))),
                new int[0]);
        assertThat(twoFarAway.micros(0, 0, 1)).isEqualTo(4 * 20_000);
        assertThat(twoFarAway.micros(5, 0, 6)).isEqualTo(100_000 + 3 * 20_000 + 100_000);
    }

    @Test
    void theWorstFiveSecondsAfterSubscribersReturnAreHeldAgainstTheTimeBefore() throws IOException {
        RunReport report = run(
                STREAM + "subscribers: [{copies: 1, split: 7}, {copies: 1, split: 7, offline: [[20, 60]]}]",
                "",
                (message, _, reader) -> !reader.isLive()
                        ? SECOND
                        : new Interval(80, 81).contains(message.intendedMicros()) ? 70_000 : 10_000);
        RunReport.Disturbance felt = requireNonNull(report.duringCatchUp());

        assertThat(felt.liveBeforeP99Ms()).isCloseTo(10, withinPercentage(1));
        assertThat(felt.liveWorstP99Ms()).isCloseTo(70, withinPercentage(1));
    }

    @Test
    void onlyLeadersThatAreNotListedCountAsDeposed() throws IOException {
        assertThat(run(LIVE, PAUSE, (_, _, _) -> 10_000).faults().getFirst().othersDeposed())
                .isEqualTo(2);
    }

    @Test
    void aMessageThatWasNeverAcceptedCountsAsInfinite() throws IOException {
        accepts = message -> !new Interval(50, 52).contains(message.intendedMicros());
        JsonNode report = json(run(LIVE, "", (_, _, _) -> 10_000));

        assertThat(report.at("/summary/failed").longValue()).isCloseTo(400, withinPercentage(15));
        assertThat(report.at("/summary/undelivered").longValue()).isZero();
        assertThat(report.at("/summary/delivery_p50_ms").isNumber()).isTrue();
        assertThat(report.at("/summary/delivery_p99_ms").isNull()).isTrue();
        assertThat(report.at("/summary/ack_p99_ms").isNull()).isTrue();
        JsonNode second = report.at("/streams/s/seconds/50");
        assertThat(second.at("/delivery/infinite").longValue())
                .isEqualTo(2 * second.get("failed").longValue())
                .isPositive();
    }

    @Test
    void aSubscriberThatStopsShowsInItsPartitionAndTheMaximum() throws IOException {
        var withheld = new AtomicLong();
        RunReport report = run(LIVE, "", (message, _, reader) -> {
            if (message.partition() == 8 && reader.copy() == 1 && message.intendedMicros() > 99 * SECOND) {
                withheld.incrementAndGet();
                return NEVER;
            }
            return 10_000;
        });

        assertThat(report.summary().totals().undelivered()).isPositive().isEqualTo(withheld.get());
        assertThat(report.summary().totals().deliveryP99Ms()).isFinite();
        assertThat(report.summary().totals().deliveryMaxMs()).isInfinite();
        assertThat(report.topics().get(1).worstDeliveryMs().subList(0, 3))
                .containsExactly(10.0, Double.POSITIVE_INFINITY, 10.0);
    }

    @Test
    void whatArrivesAfterTheDeadlineIsLateAndOnlyTheRestIsMissing() throws IOException {
        SubscriberPlan slow = Workloads.layout(LIVE).readersOf(8).getFirst();
        afterTheDeadline = List.of(new LoadResult.Late(slow.index(), 8, 30));
        RunReport.Totals totals = run(
                        LIVE,
                        "",
                        (message, _, reader) -> message.partition() == 8
                                        && reader.index() == slow.index()
                                        && message.intendedMicros() > 90 * SECOND
                                ? NEVER
                                : 10_000)
                .summary()
                .totals();

        assertThat(totals.late()).isEqualTo(30);
        assertThat(totals.missing()).isPositive().isEqualTo(totals.undelivered() - 30);
    }

    @Test
    void theSlowestSubscriberIsNamedWithItsThreadAndItsMoves() throws IOException {
        memberUses = List.of(
                new MemberUse("subscriber-3", 0, 1, 0),
                new MemberUse("subscriber-3", 1, 2, 1),
                new MemberUse("subscriber-3", 0, 1, 2),
                new MemberUse("subscriber-3", 0, 4, 3));
        RunReport report = run(LIVE, "", (_, _, reader) -> reader.index() == 3 ? 2 * SECOND : 10_000);

        SlowestClients.SlowSubscriber slowest =
                report.slowestClients().subscribers().getFirst();
        assertThat(List.of(slowest.name(), slowest.thread(), slowest.moves()))
                .isEqualTo(List.of("subscriber-3", "odd", 1));
        assertThat(slowest.p99Ms()).isBetween(2000.0, 2020.0);
        SlowestClients.FullThread fullest = report.slowestClients().threads().getFirst();
        assertThat(List.of(fullest.name(), fullest.subscribers())).isEqualTo(List.of("odd", 7));
        assertThat(fullest.deliveriesPerSecond()).isBetween(180.0, 220.0);
        assertThat(TextSummary.of(report)).contains("subscriber-3 (load 0, odd;", "odd ran 40% and waited 60%");
    }

    @Test
    void aGeneratorThatWaitsForACoreIsABottleneckThoughItLooksHalfIdle() throws IOException {
        longestWait = 0.3;
        RunReport report = run(LIVE, "", (_, _, _) -> 10_000);

        assertThat(report.generator().reasons()).singleElement().asString().contains("waited for a core");
        assertThat(report.summary().clientCoreWaitSeconds()).isEqualTo(0.5 * 95);
        assertThat(report.summary().brokerCoreWaitSeconds()).isEqualTo(42 * 95);
    }

    @Test
    void eachPartOfAFaultIsHeldAgainstTheCalmBeforeIt() throws IOException {
        RunReport report = run(LIVE, PAUSE, (message, publisher, reader) -> {
            long at = message.intendedMicros();
            if (message.partition() % 7 == 3 || publisher.home() == 3 || reader.home() == 3) {
                return at < 40 * SECOND || at >= 60 * SECOND ? 10_000 : at < 42 * SECOND ? 600_000 : 40_000;
            }
            return at >= 61 * SECOND && at < 62 * SECOND ? 30_000 : at >= 40 * SECOND ? 15_000 : 10_000;
        });
        JsonNode json = json(report);

        Map.of(
                        "/course/calm/p99_ms", 10.0,
                        "/course/worst/ratio", 60.0,
                        "/course/p99_by_5s/9", 40.0,
                        "/course/by_10s/3/leader_changes", 60.0,
                        "/faults/0/during/all/max_ms", 600.0,
                        "/faults/0/during/others/ratio", 1.5,
                        "/faults/0/settled/all/ratio", 4.0,
                        "/faults/0/after/others/ratio", 3.0)
                .forEach((path, value) ->
                        assertThat(json.at(path).doubleValue()).as(path).isCloseTo(value, withinPercentage(1.5)));
    }

    @Test
    void theLastPublisherToBeAcknowledgedSaysWhenAllWereServed() throws IOException {
        ackMicros = message ->
                new Interval(39, 62).contains(message.intendedMicros()) ? 62 * SECOND - message.intendedMicros() : 5000;

        RunReport report = run(LIVE, PAUSE, (_, _, _) -> 10_000);

        assertThat(report.faults().getFirst().servedAfterEndMs()).isEqualTo(2000);
    }

    @Test
    void anOutageShowsInTheGoodputTheBacklogAndTheSlowestPartition() throws IOException {
        ackMicros = message -> new Interval(40, 60.5).contains(message.intendedMicros())
                ? 60_500_000 - message.intendedMicros()
                : 5000;
        RunReport report = run(LIVE, PAUSE, (message, _, _) -> {
            long at = message.intendedMicros();
            long resumes = message.partition() == 5 ? 63 * SECOND : 60_500_000;
            return at < 40 * SECOND || at >= 67 * SECOND ? 10_000 : Math.max(100_000, resumes - at);
        });

        assertThat(report.faults().getFirst().resumeAfterEndMs()).isEqualTo(3000);
        assertThat(report.course().by10s().get(5).goodput()).isZero();
        assertThat(report.course().by10s().get(6).goodput()).isCloseTo(600, withinPercentage(5));
        RunReport.Backlog backlog = report.course().backlogs().getFirst();
        assertThat(report.course().backlogs())
                .containsExactly(new RunReport.Backlog(40, 61, backlog.peakMessages(), 67));
        assertThat(backlog.peakMessages()).isCloseTo(4000, withinPercentage(5));
    }

    @Test
    void aJobIsHeldAgainstTheOthersFromItsFirstSecond() throws IOException {
        String job = "}, {name: job, topics: 1, partitions: 1, publishers: 1, size: [[1, 99, 99]], "
                + "rate: [[50, 0], [50, 500], [70, 500], [70, 0]], subscribers: [{copies: 1, split: 1}]";
        RunReport report = run(LIVE + job, "", (message, publisher, _) -> {
            long at = message.intendedMicros();
            // Too few to show in any window of five seconds.
            return publisher.stream().index() == 1 && at < 50_030_000 ? 90_000 : at < 50 * SECOND ? 10_000 : 30_000;
        });

        assertThat(report.course().jobs()).singleElement().satisfies(figures -> {
            assertThat(figures.own().p99Ms()).isCloseTo(30, withinPercentage(1));
            assertThat(figures.overOthers()).isCloseTo(3, withinPercentage(2));
            assertThat(figures.others().ratio()).isCloseTo(3, withinPercentage(2));
        });
    }

    @Test
    void aFaultTellsAffectedTrafficFromTheRest() throws IOException {
        RunReport report = run(LIVE, PAUSE, (message, publisher, reader) -> {
            long at = message.intendedMicros();
            if (message.partition() % 7 == 3 || publisher.home() == 3 || reader.home() == 3) {
                return at >= 40 * SECOND && at < 43 * SECOND ? 43 * SECOND - at : 500_000;
            }
            // Rare enough to vanish in the p99 of the whole fault, but not in that of its worst window.
            return at >= 50 * SECOND && at < 50.12 * SECOND ? 70_000 : at < 25 * SECOND ? 900_000 : 10_000;
        });
        JsonNode fault = json(report).at("/faults/0");

        assertThat(fault.get("do").asText()).isEqualTo("pause");
        assertThat(fault.get("fired").longValue()).isEqualTo(9);
        assertThat(fault.get("resume_ms").doubleValue()).isCloseTo(3000, within(100.0));
        assertThat(fault.get("others_p99_ms").doubleValue()).isCloseTo(70, withinPercentage(1));
        assertThat(fault.get("before_p99_ms").doubleValue()).isCloseTo(10, withinPercentage(1));
        assertThat(fault.get("partitions_led").intValue()).isEqualTo(2);
        assertThat(fault.at("/led_by_listed/during/offered").longValue()).isCloseTo(4000 / 7, withinPercentage(15));
        assertThat(fault.at("/led_by_listed/during/delivery/p50_ms").doubleValue())
                .isCloseTo(500, withinPercentage(1));
        assertThat(fault.at("/led_by_others/during/delivery/p50_ms").doubleValue())
                .isCloseTo(10, withinPercentage(1));
    }

    @Test
    void aClientIsAffectedByTheMemberThatItUsesAndTheTimelineShowsWhenItLeft() throws IOException {
        var layout = new RunLayout(WorkloadParser.parse(Workloads.yaml(LIVE, PAUSE)));
        PublisherPlan guest = layout.publishers().stream()
                .filter(each -> each.home() != 3)
                .findFirst()
                .orElseThrow();
        String name = guest.identity().name();
        memberUses = List.of(new MemberUse(name, 0, 3, 10 * SECOND), new MemberUse(name, 0, 5, 40_250_000));

        RunReport report = run(
                LIVE,
                PAUSE,
                (message, publisher, _) -> publisher.index() == guest.index() && message.intendedMicros() >= 40 * SECOND
                        ? 400_000
                        : 10_000);

        RunReport.FaultReport fault = report.faults().getFirst();
        assertThat(fault.othersP99Ms()).isCloseTo(10, withinPercentage(1));
        assertThat(fault.timeline().publishers().moved()).isEqualTo(1);
        assertThat(fault.timeline().publishers().lastMs()).isEqualTo(250);
        assertThat(fault.timeline().slowestMsAroundStart())
                .startsWith(10L, 10L, 10L, 10L, 10L)
                .contains(400L);
    }

    @Test
    void theReportSaysWhereTheDataWasAndWhatAMessageCostInBytes() throws IOException {
        RunReport report = run(LIVE, "", (_, _, _) -> 10_000);

        assertThat(TextSummary.of(report)).contains("data in memory");
        assertThat(report.costs().bytesPerMessage().written()).isCloseTo(1050, withinPercentage(5));
        assertThat(report.costs().bytesPerMessage().allocated()).isCloseTo(3150, withinPercentage(5));
        assertThat(report.costs().generatorCpuMicrosPerMessage())
                .isCloseTo(report.costs().clientCpuMicrosPerMessage() / 4, withinPercentage(1));
    }

    @Test
    void aPartitionThatNeverResumesMakesTheFaultsFigureInfinite() throws IOException {
        RunReport report = run(
                LIVE,
                PAUSE,
                (message, _, _) ->
                        message.partition() == 3 && message.intendedMicros() >= 40 * SECOND ? NEVER : 10_000);

        assertThat(json(report).at("/faults/0/resume_ms").isNull()).isTrue();
        assertThat(HtmlReport.of(report))
                .contains("pause 3", "infinite", "&lt;test&gt;")
                .doesNotContain("NaN", "http", "<script");
    }

    @Test
    void returningSubscribersReportCatchUpInsteadOfLatency() throws IOException {
        // From second 50 it reads four times as fast as messages come, so 30 s of lag are down to 1 s at second 59.7.
        RunReport report = run(
                STREAM
                        + "subscribers: [{copies: 1, split: 2}, {copies: 1, split: 2, offline: [[20, 40]], stalled: [[30, 50]]}]",
                "",
                (message, _, reader) -> {
                    long at = message.intendedMicros();
                    return reader.isLive() || at < 20 * SECOND
                            ? 10_000
                            : Math.max(10_000, 50 * SECOND + (at - 20 * SECOND) / 4 - at);
                });

        assertThat(report.catchUpSeconds()).isCloseTo(9.7, within(0.3));
        assertThat(report.summary().totals().deliveryMaxMs()).isLessThan(11);
        assertThat(json(report).at("/streams/s/returning/0/lag_messages/49").longValue())
                .isCloseTo(6000, withinPercentage(5));
    }

    @Test
    void aSubscriberThatNeverCatchesUpHasNoTime() throws IOException {
        RunReport report = run(
                STREAM + "subscribers: [{copies: 1, split: 1, offline: [[20, 40]]}]",
                "",
                (message, _, _) -> message.intendedMicros() < 20 * SECOND ? 10_000 : NEVER);

        assertThat(json(report).get("catch_up_seconds").isNull()).isTrue();
    }

    @Test
    void aViolationFailsTheRunAndALateGeneratorIsNamed() throws IOException {
        verdict = new HistoryVerdict(
                Map.of(Violation.DUPLICATE, 2L), Map.of(5, 2L), List.of("twice"), 0, 0, 0, 0, 0, 0, 0, 0);
        latenessMicros = 8000;
        RunReport report = run(LIVE, "", (_, _, _) -> 10_000);

        assertThat(report.exitCode()).isEqualTo(1);
        assertThat(json(report).at("/streams/s/violations").longValue()).isEqualTo(2);
        assertThat(TextSummary.of(report)).contains("DUPLICATE", "The generator was a bottleneck");
    }
}
