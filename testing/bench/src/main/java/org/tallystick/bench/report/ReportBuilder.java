package org.tallystick.bench.report;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.bench.broker.TopicSpec;
import org.tallystick.bench.folder.HostResult;
import org.tallystick.bench.folder.Json;
import org.tallystick.bench.folder.LoadResult;
import org.tallystick.bench.folder.Plan;
import org.tallystick.bench.folder.RowFile;
import org.tallystick.bench.folder.RunFolder;
import org.tallystick.bench.folder.ThreadUse;
import org.tallystick.bench.schedule.PlannedMessage;
import org.tallystick.bench.schedule.PublisherPlan;
import org.tallystick.bench.schedule.RunLayout;
import org.tallystick.bench.schedule.Schedule;
import org.tallystick.bench.schedule.StreamPlan;
import org.tallystick.bench.schedule.SubscriberPlan;
import org.tallystick.bench.workload.FaultSpec;
import org.tallystick.bench.workload.Workload;
import org.tallystick.checker.HistoryVerdict;

/** Goes through every message that a run offered, delivered and acknowledged, and adds up the report. */
public final class ReportBuilder {
    private final RunFolder folder;
    private final Plan plan;
    private final RunLayout layout;
    private final List<LoadResult> loads;
    private final List<HostResult> hosts;
    private final List<StreamFigures> streams;
    private final List<FaultFigures> faults;
    private final @Nullable FloorFigures floor;
    private final ClientMoves moves;
    private final SlowestClients.SubscriberDelays subscriberDelays;
    /** By stream, the figures that its messages count towards. */
    private final List<List<TrafficListener>> listeners;

    private ReportBuilder(RunFolder folder) throws IOException {
        this.folder = folder;
        plan = folder.plan();
        layout = new RunLayout(plan.workload());
        loads = folder.loadResults();
        hosts = folder.hostResults();
        streams = layout.streams().stream()
                .map(stream -> new StreamFigures(layout, stream))
                .toList();
        moves = new ClientMoves(
                loads.stream().flatMap(load -> load.memberUses().stream()).toList());
        faults = layout.workload().faults().stream().map(this::figuresOf).toList();
        floor = layout.workload().rttMs().isEmpty()
                ? null
                : new FloorFigures(
                        layout,
                        mostNamed(hosts.stream().map(HostResult::leaders).toList()));
        subscriberDelays = new SlowestClients.SubscriberDelays(layout);
        listeners = streams.stream()
                .map(stream -> Stream.<TrafficListener>concat(Stream.of(stream, subscriberDelays), faults.stream())
                        .toList())
                .toList();
    }

    /** Does the long part of the work, which needs no verdict. */
    public static ReportBuilder of(RunFolder folder) throws IOException {
        var reportBuilder = new ReportBuilder(folder);
        reportBuilder.replayOffers();
        reportBuilder.replayAnswers();
        return reportBuilder;
    }

    private FaultFigures figuresOf(FaultSpec fault) {
        List<HostResult.FaultRecord> records = HostResult.recordsOf(fault, hosts);
        int[] leaders =
                mostNamed(records.stream().map(HostResult.FaultRecord::leaders).toList());
        long fired = records.stream().mapToLong(HostResult.FaultRecord::fired).sum();
        List<int[]> after = records.stream()
                .map(HostResult.FaultRecord::leadersAfter)
                .filter(each -> each.length > 0)
                .toList();
        return new FaultFigures(layout, fault, fired, leaders, after.isEmpty() ? null : mostNamed(after), moves);
    }

    /** Machines may disagree about a leader that is just changing. */
    private int[] mostNamed(List<int[]> opinions) {
        return IntStream.range(0, layout.partitionCount())
                .map(partition -> mostNamed(opinions, partition))
                .toArray();
    }

    private static int mostNamed(List<int[]> opinions, int partition) {
        var votes = new int[Workload.MEMBERS];
        int winner = -1;
        for (int[] leaders : opinions) {
            int leader = leaders[partition];
            if (leader >= 0) {
                votes[leader]++;
                winner = winner < 0 || votes[leader] > votes[winner] ? leader : winner;
            }
        }
        return winner;
    }

    private long cutMicros() {
        return loads.stream().mapToLong(LoadResult::cutMicros).min().orElseThrow();
    }

    private void replayOffers() {
        long cut = cutMicros();
        for (PublisherPlan publisher : layout.publishers()) {
            Schedule schedule = layout.scheduleOf(publisher);
            for (PlannedMessage next = schedule.next();
                    next != null && next.intendedMicros() < cut;
                    next = schedule.next()) {
                for (TrafficListener trafficListener :
                        listeners.get(publisher.stream().index())) {
                    trafficListener.offered(publisher, next.partition(), next.intendedMicros());
                }
                if (floor != null) {
                    floor.offered(publisher, next.partition(), next.intendedMicros());
                }
            }
        }
    }

    private void replayAnswers() throws IOException {
        List<SubscriberPlan> subscribers = layout.subscribers();
        List<PublisherPlan> publishers = layout.publishers();
        for (int process = 0; process < loads.size(); process++) {
            RowFile.read(folder.deliveriesFile(process), (index, partition, publisher, intended, latency) -> {
                SubscriberPlan subscriber = subscribers.get((int) index);
                for (TrafficListener trafficListener :
                        listeners.get(subscriber.stream().index())) {
                    trafficListener.delivered(subscriber, (int) partition, (int) publisher, intended, latency);
                }
            });
            for (LoadResult.Gap gap : loads.get(process).gaps()) {
                SubscriberPlan subscriber = subscribers.get(gap.subscriber());
                streams.get(subscriber.stream().index())
                        .skipped(subscriber, gap.partition(), gap.messages(), gap.atMicros());
            }
            for (LoadResult.Late late : loads.get(process).late()) {
                SubscriberPlan subscriber = subscribers.get(late.subscriber());
                streams.get(subscriber.stream().index()).arrivedLate(subscriber, late.partition(), late.messages());
            }
        }
        for (int process = 0; process < loads.size(); process++) {
            RowFile.read(folder.acknowledgementsFile(process), (index, partition, offset, intended, latency) -> {
                PublisherPlan publisher = publishers.get((int) index);
                for (TrafficListener trafficListener :
                        listeners.get(publisher.stream().index())) {
                    trafficListener.acknowledged(publisher, (int) partition, offset, intended, latency);
                }
            });
        }
    }

    public RunReport report(HistoryVerdict verdict) throws IOException {
        long endMicros = loads.stream().mapToLong(LoadResult::endMicros).max().orElseThrow();
        var byName = new LinkedHashMap<String, RunReport.StreamReport>();
        for (StreamPlan stream : layout.streams()) {
            long violations = verdict.violationsByPartition().entrySet().stream()
                    .filter(entry -> stream.holds(entry.getKey()))
                    .mapToLong(Map.Entry::getValue)
                    .sum();
            byName.put(stream.spec().name(), streams.get(stream.index()).report(violations, endMicros));
        }
        List<HostResult.MemberSeries> members =
                hosts.stream().flatMap(host -> host.members().stream()).toList();
        RunReport.Totals totals = StreamFigures.totals(streams, verdict.violationCount());
        RunReport.Generator generator = GeneratorFigures.of(plan, loads, hosts, totals.deliveryP99Ms());
        RunReport.Summary summary = summary(totals, members, generator);
        var course = new CourseFigures(layout.workload(), byName);
        return new RunReport(
                run(endMicros),
                summary,
                costs(summary, members),
                floor == null ? null : floor.report(totals.deliveryP99Ms()),
                problems(members),
                byName,
                faults.stream().map(fault -> fault.report(course)).toList(),
                course.report(members),
                byName.values().stream()
                        .flatMap(stream -> stream.returning().stream())
                        .mapToDouble(RunReport.ReturningGroup::catchUpSeconds)
                        .max()
                        .orElse(0),
                DisturbanceFigures.of(layout.workload(), course.all, members),
                generator,
                subscriberDelays.report(loads, moves),
                verdict,
                members,
                StageReport.of(folder.stages(), layout.workload()),
                layout.topics().stream().map(this::topic).toList());
    }

    private RunReport.Run run(long endMicros) throws IOException {
        Workload workload = layout.workload();
        long start = Json.read(folder.startFile(), RunFolder.Start.class).epochMicros();
        return new RunReport.Run(
                plan.name(),
                plan.target(),
                plan.scale(),
                plan.clientScale(),
                plan.shareVerification(),
                plan.encrypted(),
                hosts.stream().anyMatch(HostResult::dataInMemory),
                workload.seed(),
                Math.min(workload.seconds(), cutMicros() / 1e6),
                workload.warmup(),
                endMicros / 1e6,
                Instant.ofEpochMilli(start / 1000).toString(),
                layout.partitionCount(),
                layout.publishers().size(),
                layout.subscribers().size(),
                plan.loadProcesses(),
                plan.hosts(),
                plan.readBackFrom());
    }

    private RunReport.Summary summary(
            RunReport.Totals totals, List<HostResult.MemberSeries> members, RunReport.Generator generator) {
        return new RunReport.Summary(
                totals,
                allAfterWarmup(members, HostResult.Second::cpuSeconds),
                afterWarmup(generator.seconds(), RunReport.GeneratorSecond::cpuSeconds),
                allAfterWarmup(members, HostResult.Second::coreWaitSeconds),
                afterWarmup(generator.seconds(), RunReport.GeneratorSecond::coreWaitSeconds),
                members.stream()
                        .mapToDouble(HostResult.MemberSeries::peakRssMb)
                        .max()
                        .orElse(0),
                members.stream()
                        .flatMap(member -> member.seconds().stream())
                        .mapToDouble(HostResult.Second::diskMb)
                        .max()
                        .orElse(0),
                // Every member sees each change, so a sum would count it seven times.
                members.stream()
                        .mapToLong(member -> member.seconds().stream()
                                .mapToLong(HostResult.Second::leaderChanges)
                                .sum())
                        .max()
                        .orElse(0));
    }

    private RunReport.Costs costs(RunReport.Summary summary, List<HostResult.MemberSeries> members) {
        long messages = streams.stream()
                .mapToLong(StreamFigures::acknowledgedAfterWarmup)
                .sum();
        double checks = allAfterWarmup(members, HostResult.Second::signatureChecks);
        double signings = allAfterWarmup(members, HostResult.Second::signings);
        return new RunReport.Costs(
                messages,
                messages / summary.brokerCpuSeconds(),
                1e6 * summary.clientCpuSeconds() / messages,
                Math.round(checks),
                checks / messages,
                Math.round(signings),
                signings / messages,
                1e6 * ofAllLoads(LoadResult.Second::generatorSeconds) / messages,
                new RunReport.Bytes(
                        allAfterWarmup(members, HostResult.Second::bytesWritten) / Workload.MEMBERS / messages,
                        allAfterWarmup(members, HostResult.Second::bytesSent) / Workload.MEMBERS / messages,
                        allAfterWarmup(members, HostResult.Second::bytesAllocated) / Workload.MEMBERS / messages,
                        ofAllLoads(LoadResult.Second::bytesAllocated) / messages),
                threadCosts(members, messages));
    }

    private Map<String, RunReport.ThreadCost> threadCosts(List<HostResult.MemberSeries> members, long messages) {
        var unused = new ThreadUse(0, 0, 0);
        double nodeSeconds = allAfterWarmup(members, _ -> 1);
        var costs = new TreeMap<String, RunReport.ThreadCost>();
        members.stream()
                .flatMap(member -> member.seconds().stream())
                .flatMap(second -> second.threads().keySet().stream())
                .distinct()
                .forEach(kind -> {
                    double cpu = allAfterWarmup(
                            members,
                            second ->
                                    second.threads().getOrDefault(kind, unused).cpuSeconds());
                    double runs = allAfterWarmup(
                            members,
                            second ->
                                    second.threads().getOrDefault(kind, unused).runs());
                    costs.put(
                            kind,
                            new RunReport.ThreadCost(1e6 * cpu / Workload.MEMBERS / messages, runs / nodeSeconds));
                });
        return costs;
    }

    private double ofAllLoads(ToDoubleFunction<LoadResult.Second> amount) {
        return loads.stream()
                .mapToDouble(load -> afterWarmup(load.seconds(), amount))
                .sum();
    }

    private double allAfterWarmup(List<HostResult.MemberSeries> members, ToDoubleFunction<HostResult.Second> amount) {
        return members.stream()
                .mapToDouble(member -> afterWarmup(member.seconds(), amount))
                .sum();
    }

    private <T> double afterWarmup(List<T> seconds, ToDoubleFunction<T> amount) {
        double warmup = layout.workload().warmup();
        return IntStream.range(0, seconds.size())
                .mapToDouble(
                        second -> amount.applyAsDouble(seconds.get(second)) * Math.clamp(second + 1 - warmup, 0, 1))
                .sum();
    }

    private List<String> problems(List<HostResult.MemberSeries> members) {
        var problems = new ArrayList<String>();
        hosts.stream().map(HostResult::problem).filter(Objects::nonNull).forEach(problems::add);
        if (members.size() < plan.nodeCount()) {
            problems.add("Only %d nodes' measurements are here. Copy the results folder of every machine."
                    .formatted(members.size()));
        }
        return problems;
    }

    private RunReport.TopicReport topic(TopicSpec topic) {
        StreamFigures stream =
                streams.get(layout.streamOf(topic.firstPartition()).index());
        return new RunReport.TopicReport(
                topic.name(),
                IntStream.range(0, topic.partitions())
                        .mapToObj(index -> stream.worstDeliveryMs(topic.firstPartition() + index))
                        .toList());
    }
}
