package org.tallystick.bench.report;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tallystick.bench.folder.HostResult;
import org.tallystick.bench.folder.Latencies;
import org.tallystick.bench.folder.LoadResult;
import org.tallystick.checker.HistoryVerdict;

/**
 * The contents of {@code report.json}, which {@code docs/guides/benchmarks.md} describes. A latency is infinite if too many
 * messages never arrived, and NaN if there were none to measure.
 *
 * @param floor null unless the workload has distances
 * @param duringCatchUp null unless subscribers return
 * @param problems why the run ended early or cannot be trusted
 */
public record RunReport(
        Run run,
        Summary summary,
        Costs costs,
        @Nullable Floor floor,
        List<String> problems,
        Map<String, StreamReport> streams,
        List<FaultReport> faults,
        Course course,
        double catchUpSeconds,
        @Nullable Disturbance duringCatchUp,
        Generator generator,
        SlowestClients slowestClients,
        HistoryVerdict checker,
        List<HostResult.MemberSeries> members,
        StageReport stages,
        List<TopicReport> topics) {

    public record Run(
            String workload,
            String target,
            double scale,
            double clientScale,
            boolean shareVerification,
            boolean encrypted,
            boolean dataInMemory,
            long seed,
            double seconds,
            double warmup,
            double endedAt,
            String startedAt,
            int partitions,
            int publishers,
            int subscribers,
            int loadProcesses,
            List<String> hosts,
            List<Integer> readBackFrom) {}

    /**
     * Counts are over the whole run, latencies from the end of the warm-up.
     *
     * @param late of those undelivered at the deadline, the ones that arrived after it
     * @param missing the rest of them
     */
    public record Totals(
            long offered,
            long acknowledged,
            long failed,
            long delivered,
            long undelivered,
            long late,
            long missing,
            long violations,
            @JsonProperty("ack_p50_ms") double ackP50Ms,
            @JsonProperty("ack_p99_ms") double ackP99Ms,
            @JsonProperty("delivery_p50_ms") double deliveryP50Ms,
            @JsonProperty("delivery_p99_ms") double deliveryP99Ms,
            @JsonProperty("delivery_p999_ms") double deliveryP999Ms,
            double deliveryMaxMs) {}

    public record Summary(
            @JsonUnwrapped Totals totals,
            double brokerCpuSeconds,
            double clientCpuSeconds,
            double brokerCoreWaitSeconds,
            double clientCoreWaitSeconds,
            double brokerPeakRssMb,
            double diskPeakMb,
            long leaderChanges) {}

    /**
     * From the end of the warm-up, for all seven brokers together.
     *
     * @param messages those that were intended in that time, and acknowledged
     */
    public record Costs(
            long messages,
            double messagesPerBrokerCpuSecond,
            double clientCpuMicrosPerMessage,
            long signatureChecks,
            double signatureChecksPerMessage,
            long signings,
            double signingsPerMessage,
            double generatorCpuMicrosPerMessage,
            Bytes bytesPerMessage,
            Map<String, ThreadCost> threads) {}

    /** What one kind of thread took in the average node: its CPU for each message, and how often in a second it was given a core. */
    public record ThreadCost(double microsPerMessage, double runsPerSecond) {}

    /** What one member wrote to its disk, sent and allocated, and what all clients allocated. */
    public record Bytes(double written, double sent, double allocated, double clientsAllocated) {}

    /** The delivery latency that distance alone would give the same traffic. */
    public record Floor(
            @JsonProperty("p50_ms") double p50Ms,
            @JsonProperty("p99_ms") double p99Ms,
            @JsonProperty("p99_ratio") double p99Ratio) {}

    /**
     * What live traffic and the brokers felt of the returning subscribers.
     *
     * @param memoryRatio for the member that grew the most, its largest size since the return over its largest before
     */
    public record Disturbance(
            int returnedAt,
            @JsonProperty("live_before_p99_ms") double liveBeforeP99Ms,
            @JsonProperty("live_worst_p99_ms") double liveWorstP99Ms,
            double memoryRatio) {}

    /** @param histogram the finite samples in microseconds, in HdrHistogram's compressed form and Base64 */
    public record Distribution(
            long samples, long infinite, double p50Ms, double p99Ms, double maxMs, String histogram) {
        static Distribution of(Latencies latencies) {
            return new Distribution(
                    latencies.count(),
                    latencies.infiniteCount(),
                    latencies.percentileMs(50),
                    latencies.percentileMs(99),
                    latencies.percentileMs(100),
                    latencies.encodeFinite());
        }
    }

    /** The fate of the messages intended from this second on, for one second or for a longer stretch. */
    public record Period(
            int second,
            long offered,
            long acknowledged,
            long failed,
            long delivered,
            Distribution ack,
            Distribution delivery) {}

    /**
     * @param acknowledgedByClock by second of the run, how many acknowledgements arrived in it, whenever intended
     * @param returning the groups with {@code offline} or {@code stalled}
     */
    public record StreamReport(
            @JsonUnwrapped Totals totals,
            List<Period> seconds,
            long[] acknowledgedByClock,
            long[] deliveredByClock,
            List<ReturningGroup> returning) {}

    /**
     * @param group its place in the stream's list
     * @param skipped messages that were deleted before its subscribers could read them
     * @param lagMessages at the end of each second, how far its subscribers together were behind the acknowledgements
     */
    public record ReturningGroup(int group, double catchUpSeconds, long skipped, long[] lagMessages) {}

    /** How the run went over time. {@code worst} covers all of it after the warm-up. */
    public record Course(
            Calm calm,
            Window worst,
            @JsonProperty("p99_by_5s") List<Double> p99By5s,
            @JsonProperty("by_10s") List<Stretch> by10s,
            List<Backlog> backlogs,
            List<Job> jobs) {}

    /** The seconds from the warm-up until the first fault, return of subscribers or change of a rate. */
    public record Calm(
            int from,
            int to,
            @JsonProperty("p99_ms") double p99Ms,
            @JsonProperty("worst_p99_ms") double worstP99Ms) {}

    /**
     * The deliveries of the messages intended in some seconds.
     *
     * @param p99Ms in the worst five seconds in a row
     * @param ratio that p99 over the calm's
     */
    public record Window(
            int from, int to, @JsonProperty("p99_ms") double p99Ms, double ratio, double maxMs) {}

    /** Ten seconds by the clock. The rates are messages a second. */
    public record Stretch(int from, double offered, double goodput, long leaderChanges) {}

    /** @param normalAt when the first five seconds of normal delay after its end began */
    public record Backlog(int from, double endedAt, long peakMessages, double normalAt) {}

    /**
     * A stream that begins beside others.
     *
     * @param overOthers its p99 over theirs at the same time, in its first second or its worst window
     */
    public record Job(
            String stream,
            @JsonProperty("first_second_p99_ms") double firstSecondP99Ms,
            Window own,
            Window others,
            double overOthers) {}

    /** One part of a fault's time, for all traffic and for that which the fault does not affect. */
    public record Phase(Window all, Window others) {}

    /**
     * @param resumeAfterEndMs the longest that any partition took to deliver again, from the fault's end
     * @param servedAfterEndMs the longest that any publisher waited for its first acknowledgement, from then
     * @param settled from 5 s into a lie, or 3 s into another fault; null if it is over by then
     * @param othersDeposed partitions that lost a leader who was not listed; null unless the fault aims at that
     */
    public record FaultReport(
            @JsonProperty("do") String action,
            double at,
            @JsonProperty("for") double duration,
            List<Integer> members,
            long fired,
            double resumeMs,
            double resumeAfterEndMs,
            double servedAfterEndMs,
            Phase during,
            @Nullable Phase settled,
            Phase after,
            @JsonProperty("others_p99_ms") double othersP99Ms,
            @JsonProperty("before_p99_ms") double beforeP99Ms,
            @JsonProperty("after_p99_ms") double afterP99Ms,
            @JsonProperty("affected_p99_ms") double affectedP99Ms,
            long othersSamples,
            int partitionsLed,
            int partitionsWithUnknownLeader,
            @Nullable Integer othersDeposed,
            Timeline timeline,
            Split ledByListed,
            Split ledByOthers) {}

    /** The lists have the slowest delivery of each 100 ms, from half a second before the fault's start or end until 5 s after. */
    public record Timeline(
            Leaving publishers, Leaving subscribers, List<Long> slowestMsAroundStart, List<Long> slowestMsAroundEnd) {}

    /** How many clients used a listed member, and how many of those moved during the fault, how long after its start. */
    public record Leaving(int clients, int moved, double firstMs, double medianMs, double lastMs) {}

    public record Split(Period during, List<Period> seconds) {}

    /** @param reasons the signs, if any, that the generator and not the broker set the figures */
    public record Generator(
            boolean bottleneck,
            List<String> reasons,
            @JsonProperty("late_p50_ms") double lateP50Ms,
            @JsonProperty("late_p99_ms") double lateP99Ms,
            double lateMaxMs,
            double peakRssMb,
            double machineBusy,
            LoadResult.Counts counts,
            List<String> errors,
            List<GeneratorSecond> seconds) {}

    public record GeneratorSecond(
            double cpuSeconds,
            double coreWaitSeconds,
            double busiestThread,
            @JsonProperty("late_p99_ms") double lateP99Ms) {}

    /** @param worstDeliveryMs by partition, from the end of the warm-up */
    public record TopicReport(String name, List<Double> worstDeliveryMs) {}

    /** 0 if all is well, 1 for a violation, 2 if the run was not completed. */
    public int exitCode() {
        return summary.totals().violations() > 0 ? 1 : problems.isEmpty() ? 0 : 2;
    }
}
