package org.tallystick.bench.report;

import static org.tallystick.bench.report.Formats.millis;
import static org.tallystick.bench.report.Formats.number;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.tallystick.bench.folder.Latencies;
import org.tallystick.bench.folder.LoadResult;
import org.tallystick.bench.schedule.PublisherPlan;
import org.tallystick.bench.schedule.RunLayout;
import org.tallystick.bench.schedule.SubscriberPlan;
import org.tallystick.bench.workload.Workload;

/**
 * Whose deliveries make the tail, and which threads of the load processes were fullest. Both are from the end of the warm-up to the end of the load.
 *
 * @param subscribers the live ones with the highest p99
 */
public record SlowestClients(List<SlowSubscriber> subscribers, List<FullThread> threads) {
    private static final int KEPT = 40;
    private static final int SHOWN = 5;

    /**
     * @param thread the one that gave it its messages, as {@link FullThread#name}. Empty if the system does not tell
     * @param skipped messages that were deleted before it came to them, in the whole run
     * @param moves how often it took another member of a group into use, in the whole run
     */
    public record SlowSubscriber(
            String name,
            int process,
            String thread,
            double messagesPerSecond,
            @JsonProperty("p50_ms") double p50Ms,
            @JsonProperty("p99_ms") double p99Ms,
            long skipped,
            int moves) {}

    /** @param ran the share of the time for which it ran. It waited for a core for the share {@code waited} */
    public record FullThread(
            int process, String name, double ran, double waited, int subscribers, double deliveriesPerSecond) {}

    String describeSubscribers() {
        return subscribers.stream()
                .limit(SHOWN)
                .map(each -> "%s (load %d, %s; %s a second; %d moves) p99 %s"
                        .formatted(
                                each.name,
                                each.process,
                                each.thread,
                                number(each.messagesPerSecond),
                                each.moves,
                                millis(each.p99Ms)))
                .collect(Collectors.joining("; "));
    }

    String describeThreads() {
        return threads.stream()
                .limit(SHOWN)
                .map(each -> "load %d, %s ran %.0f%% and waited %.0f%%, with %s deliveries a second"
                        .formatted(
                                each.process,
                                each.name,
                                100 * each.ran,
                                100 * each.waited,
                                number(each.deliveriesPerSecond)))
                .collect(Collectors.joining("; "));
    }

    static final class SubscriberDelays implements TrafficListener {
        private final RunLayout layout;
        private final long warmupMicros;
        private final List<Latencies> bySubscriber;

        SubscriberDelays(RunLayout layout) {
            this.layout = layout;
            warmupMicros = Workload.micros(layout.workload().warmup());
            bySubscriber =
                    layout.subscribers().stream().map(_ -> new Latencies()).toList();
        }

        @Override
        public void offered(PublisherPlan publisher, int partition, long intendedMicros) {}

        @Override
        public void delivered(
                SubscriberPlan subscriber, int partition, int publisher, long intendedMicros, long latencyMicros) {
            if (intendedMicros >= warmupMicros) {
                bySubscriber.get(subscriber.index()).record(latencyMicros);
            }
        }

        @Override
        public void acknowledged(
                PublisherPlan publisher, int partition, long offset, long intendedMicros, long latencyMicros) {}

        SlowestClients report(List<LoadResult> loads, ClientMoves moves) {
            var subscribers = new ArrayList<SlowSubscriber>();
            var threads = new ArrayList<FullThread>();
            for (int process = 0; process < loads.size(); process++) {
                LoadResult load = loads.get(process);
                Map<Integer, Long> skipped = load.gaps().stream()
                        .collect(Collectors.groupingBy(
                                LoadResult.Gap::subscriber, Collectors.summingLong(LoadResult.Gap::messages)));
                var served = new HashMap<String, List<Integer>>();
                for (var entry : load.threadsOfSubscribers().entrySet()) {
                    SubscriberPlan plan = layout.subscribers().get(entry.getKey());
                    Latencies latencies = bySubscriber.get(plan.index());
                    served.computeIfAbsent(entry.getValue(), _ -> new ArrayList<>())
                            .add(plan.index());
                    if (plan.isLive() && latencies.count() > 0) {
                        subscribers.add(new SlowSubscriber(
                                plan.identity().name(),
                                process,
                                entry.getValue(),
                                rateOf(plan.index()),
                                latencies.percentileMs(50),
                                latencies.percentileMs(99),
                                skipped.getOrDefault(plan.index(), 0L),
                                moves.countOf(plan.identity())));
                    }
                }
                for (var entry : load.threads().entrySet()) {
                    List<Integer> own = served.getOrDefault(entry.getKey(), List.of());
                    threads.add(new FullThread(
                            process,
                            entry.getKey(),
                            entry.getValue().cpuSeconds(),
                            entry.getValue().waitedSeconds(),
                            own.size(),
                            own.stream().mapToDouble(this::rateOf).sum()));
                }
            }
            return new SlowestClients(
                    highest(subscribers, Comparator.comparingDouble(SlowSubscriber::p99Ms)),
                    highest(threads, Comparator.comparingDouble(each -> each.ran + each.waited)));
        }

        private double rateOf(int subscriber) {
            Workload workload = layout.workload();
            return bySubscriber.get(subscriber).count() / (workload.seconds() - workload.warmup());
        }

        private static <T> List<T> highest(List<T> all, Comparator<T> order) {
            return all.stream().sorted(order.reversed()).limit(KEPT).toList();
        }
    }
}
