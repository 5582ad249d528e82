package org.tallystick.bench.report;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tallystick.bench.schedule.RunLayout;
import org.tallystick.bench.schedule.StreamPlan;
import org.tallystick.bench.schedule.SubscriberPlan;
import org.tallystick.bench.workload.SubscriberGroup;

/**
 * How far a stream's returning subscribers were behind, tick by tick. The head moves, so a subscriber has reached it once
 * it holds as many messages as were acknowledged when it returned, and is less than a second behind.
 */
final class CatchUpFigures {
    private static final long TICK_MICROS = 100_000;
    private static final int TICKS_PER_SECOND = 10;

    private static final class Progress {
        final int[] acknowledged;
        final int[] received;
        long skipped;

        Progress(int ticks) {
            acknowledged = new int[ticks];
            received = new int[ticks];
        }
    }

    private final RunLayout layout;
    private final StreamPlan stream;
    private final int ticks;
    /** By subscriber; null for those that always read, or read another stream. */
    private final @Nullable Progress[] progress;

    CatchUpFigures(RunLayout layout, StreamPlan stream) {
        this.layout = layout;
        this.stream = stream;
        ticks = (int) (layout.workload().deadlineMicros() / TICK_MICROS) + 1;
        progress = new Progress[layout.subscribers().size()];
        for (SubscriberPlan subscriber : layout.subscribers()) {
            if (subscriber.stream().index() == stream.index() && !subscriber.isLive()) {
                progress[subscriber.index()] = new Progress(ticks);
            }
        }
    }

    void acknowledged(int partition, long atMicros) {
        if (stream.liveCopies() < stream.copies()) {
            for (SubscriberPlan subscriber : layout.readersOf(partition)) {
                if (!subscriber.isLive()) {
                    of(subscriber).acknowledged[tick(atMicros)]++;
                }
            }
        }
    }

    void received(SubscriberPlan subscriber, long messages, long atMicros) {
        of(subscriber).received[tick(atMicros)] += Math.toIntExact(messages);
    }

    void skipped(SubscriberPlan subscriber, long messages, long atMicros) {
        received(subscriber, messages, atMicros);
        of(subscriber).skipped += messages;
    }

    private Progress of(SubscriberPlan subscriber) {
        return Objects.requireNonNull(progress[subscriber.index()]);
    }

    private int tick(long micros) {
        return (int) Math.min(micros / TICK_MICROS, ticks - 1);
    }

    List<RunReport.ReturningGroup> groups(long endMicros) {
        List<SubscriberGroup> groups = stream.spec().subscribers();
        return IntStream.range(0, groups.size())
                .filter(group -> !groups.get(group).isLive())
                .mapToObj(group -> group(group, tick(endMicros)))
                .toList();
    }

    private RunReport.ReturningGroup group(int group, int lastTick) {
        var lag = new long[(lastTick + 1) / TICKS_PER_SECOND];
        double longest = 0;
        long skipped = 0;
        List<Long> returns = stream.spec().subscribers().get(group).returnsMicros();
        for (SubscriberPlan subscriber : layout.subscribers()) {
            if (progress[subscriber.index()] == null || stream.groupIndexOf(subscriber.copy()) != group) {
                continue;
            }
            long[] acknowledged = cumulative(of(subscriber).acknowledged);
            long[] received = cumulative(of(subscriber).received);
            for (int second = 0; second < lag.length; second++) {
                int tick = (second + 1) * TICKS_PER_SECOND - 1;
                lag[second] += Math.max(0, acknowledged[tick] - received[tick]);
            }
            for (long back : returns) {
                longest = Math.max(longest, secondsToHead(acknowledged, received, back, lastTick));
            }
            skipped += of(subscriber).skipped;
        }
        return new RunReport.ReturningGroup(group, longest, skipped, lag);
    }

    private double secondsToHead(long[] acknowledged, long[] received, long backMicros, int lastTick) {
        int back = tick(backMicros);
        for (int tick = back; tick <= lastTick; tick++) {
            if (received[tick] >= acknowledged[Math.max(back, tick - TICKS_PER_SECOND)]) {
                return Math.max(0, (tick + 1) * TICK_MICROS - backMicros) / 1e6;
            }
        }
        return Double.POSITIVE_INFINITY;
    }

    private static long[] cumulative(int[] counts) {
        long[] sums = Arrays.stream(counts).asLongStream().toArray();
        Arrays.parallelPrefix(sums, Long::sum);
        return sums;
    }
}
