package org.tallystick.bench.report;

import java.util.Arrays;
import java.util.List;
import org.tallystick.bench.folder.Latencies;
import org.tallystick.bench.schedule.PublisherPlan;
import org.tallystick.bench.schedule.RunLayout;
import org.tallystick.bench.schedule.StreamPlan;
import org.tallystick.bench.schedule.SubscriberPlan;
import org.tallystick.bench.workload.Interval;
import org.tallystick.bench.workload.Workload;

/** The figures of one stream. */
final class StreamFigures implements TrafficListener {
    private final StreamPlan stream;
    private final long warmupMicros;
    private final Series series;
    private final CatchUpFigures catchUpFigures;
    private final long[] acknowledgedByClock;
    private final long[] deliveredByClock;

    /** By partition of the stream and copy: the offset that its subscriber reached. */
    private final long[][] positions;
    /** Likewise: how much further it came after the deadline. */
    private final long[][] drained;
    /** By partition of the stream, after the warm-up: deliveries to live subscribers that are still missing. */
    private final long[] missing;

    private final long[] worstMicros;
    private long undelivered;
    private long late;

    StreamFigures(RunLayout layout, StreamPlan stream) {
        this.stream = stream;
        Workload workload = layout.workload();
        warmupMicros = Workload.micros(workload.warmup());
        series = new Series(new Interval(0, workload.seconds()), new Interval(workload.warmup(), workload.seconds()));
        catchUpFigures = new CatchUpFigures(layout, stream);
        acknowledgedByClock = new long[(int) Math.ceil(workload.seconds() + workload.timeout())];
        deliveredByClock = new long[acknowledgedByClock.length];
        int partitions = stream.spec().partitionCount();
        positions = new long[partitions][stream.copies()];
        drained = new long[partitions][stream.copies()];
        missing = new long[partitions];
        worstMicros = new long[partitions];
        Arrays.fill(worstMicros, -1);
    }

    @Override
    public void offered(PublisherPlan publisher, int partition, long intendedMicros) {
        series.offered(publisher, partition, intendedMicros);
        if (intendedMicros >= warmupMicros) {
            missing[partition - stream.firstPartition()] += stream.liveCopies();
        }
    }

    @Override
    public void delivered(
            SubscriberPlan subscriber, int partition, int publisher, long intendedMicros, long latencyMicros) {
        int index = partition - stream.firstPartition();
        series.delivered(subscriber, partition, publisher, intendedMicros, latencyMicros);
        count(deliveredByClock, intendedMicros + latencyMicros);
        positions[index][subscriber.copy()]++;
        if (!subscriber.isLive()) {
            catchUpFigures.received(subscriber, 1, intendedMicros + latencyMicros);
        } else if (intendedMicros >= warmupMicros) {
            missing[index]--;
            worstMicros[index] = Math.max(worstMicros[index], latencyMicros);
        }
    }

    /** The subscriber was told that these messages were deleted. */
    void skipped(SubscriberPlan subscriber, int partition, long messages, long atMicros) {
        positions[partition - stream.firstPartition()][subscriber.copy()] += messages;
        if (!subscriber.isLive()) {
            catchUpFigures.skipped(subscriber, messages, atMicros);
        }
    }

    void arrivedLate(SubscriberPlan subscriber, int partition, long messages) {
        drained[partition - stream.firstPartition()][subscriber.copy()] += messages;
    }

    @Override
    public void acknowledged(
            PublisherPlan publisher, int partition, long offset, long intendedMicros, long latencyMicros) {
        series.acknowledged(publisher, partition, offset, intendedMicros, latencyMicros);
        count(acknowledgedByClock, intendedMicros + latencyMicros);
        catchUpFigures.acknowledged(partition, intendedMicros + latencyMicros);
        int index = partition - stream.firstPartition();
        for (int copy = 0; copy < stream.copies(); copy++) {
            if (offset >= positions[index][copy]) {
                undelivered++;
                late += offset < positions[index][copy] + drained[index][copy] ? 1 : 0;
            }
        }
    }

    private static void count(long[] byClock, long micros) {
        byClock[(int) Math.min(micros / 1_000_000, byClock.length - 1)]++;
    }

    long acknowledgedAfterWarmup() {
        return series.total().ack.finiteCount();
    }

    /** Infinite if a message is missing, and NaN if the partition had none. */
    double worstDeliveryMs(int partition) {
        int index = partition - stream.firstPartition();
        if (missing[index] > 0) {
            return Double.POSITIVE_INFINITY;
        }
        return worstMicros[index] < 0 ? Double.NaN : worstMicros[index] / 1000.0;
    }

    RunReport.StreamReport report(long violations, long endMicros) {
        int seconds = (int) Math.min(Math.ceilDiv(endMicros, 1_000_000), deliveredByClock.length);
        return new RunReport.StreamReport(
                totals(List.of(this), violations),
                series.periods(),
                Arrays.copyOf(acknowledgedByClock, seconds),
                Arrays.copyOf(deliveredByClock, seconds),
                catchUpFigures.groups(endMicros));
    }

    static RunReport.Totals totals(List<StreamFigures> streams, long violations) {
        var ack = new Latencies();
        var delivery = new Latencies();
        long offered = 0;
        long acknowledged = 0;
        long delivered = 0;
        long undelivered = 0;
        long late = 0;
        for (StreamFigures stream : streams) {
            ack.add(stream.series.total().ack);
            delivery.add(stream.series.total().delivery);
            offered += stream.series.sum(second -> second.ack.count());
            acknowledged += stream.series.sum(second -> second.ack.finiteCount());
            delivered += stream.series.sum(MessageOutcomes::deliveredCount);
            undelivered += stream.undelivered;
            late += stream.late;
        }
        return new RunReport.Totals(
                offered,
                acknowledged,
                offered - acknowledged,
                delivered,
                undelivered,
                late,
                undelivered - late,
                violations,
                ack.percentileMs(50),
                ack.percentileMs(99),
                delivery.percentileMs(50),
                delivery.percentileMs(99),
                delivery.percentileMs(99.9),
                delivery.percentileMs(100));
    }
}
