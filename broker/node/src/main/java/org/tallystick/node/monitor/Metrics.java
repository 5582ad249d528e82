package org.tallystick.node.monitor;

import com.sun.management.ThreadMXBean;
import io.micrometer.core.instrument.Clock;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.Tag;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.core.instrument.config.MeterFilter;
import io.micrometer.core.instrument.distribution.DistributionStatisticConfig;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.node.work.Meters;

/** What Prometheus sees: the node's meters, and besides them those that a status report shows in other ways or not at all. */
public final class Metrics {
    /** The upper bounds of every histogram's buckets. They are few, because each is a series. */
    private static final double[] BUCKET_NANOS = {3e6, 10e6, 30e6, 100e6, 1e9};

    /** A scraper in a tight loop gets the same text again. */
    private static final long FRESH_NANOS = 200_000_000;

    private final PrometheusMeterRegistry registry;
    private final Seat seat;
    private String text = "";
    private long scrapedAtNanos;

    Metrics(
            Seat seat,
            HealthSampler healthSampler,
            PrometheusMeterRegistry meters,
            Supplier<Map<String, Long>> servingCounters) {
        this.seat = seat;
        // One scrape covers both registries, but a status report reads only the node's.
        registry = configure(
                new PrometheusMeterRegistry(PrometheusConfig.DEFAULT, meters.getPrometheusRegistry(), Clock.SYSTEM),
                seat);
        // A node maps no such memory, and the number of series has a budget.
        registry.config().meterFilter(MeterFilter.deny(id -> "mapped - 'non-volatile memory'".equals(id.getTag("id"))));
        // The buffers' number and capacity say the same as the memory that they use.
        registry.config().meterFilter(MeterFilter.denyNameStartsWith("jvm.buffer.count"));
        registry.config().meterFilter(MeterFilter.denyNameStartsWith("jvm.buffer.total.capacity"));
        // Of the JVM's pools for code and classes, only what is used is of interest.
        registry.config()
                .meterFilter(MeterFilter.deny(id ->
                        "nonheap".equals(id.getTag("area")) && !id.getName().equals("jvm.memory.used")));
        addServing(servingCounters);
        addReplica(healthSampler);
        addProcess();
    }

    /** The registry for all the meters of one node. */
    public static PrometheusMeterRegistry newRegistry(Seat seat) {
        PrometheusMeterRegistry meters = configure(new PrometheusMeterRegistry(PrometheusConfig.DEFAULT), seat);
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        FunctionCounter.builder("jvm.allocated.bytes", threads, ThreadMXBean::getTotalThreadAllocatedBytes)
                .description("Bytes allocated on the heap.")
                .register(meters);
        return meters;
    }

    private static PrometheusMeterRegistry configure(PrometheusMeterRegistry registry, Seat seat) {
        var names = new MetricNames();
        Set<Tag> ofVacantSeats = IntStream.range(0, seat.size())
                .filter(seat.roster()::hasLeft)
                .boxed()
                .flatMap(vacant -> Meters.about(vacant).stream())
                .collect(Collectors.toSet());
        registry.config()
                .commonTags("member", seat.roster().memberName(seat.member()), "group", "" + seat.groupId())
                .namingConvention(names)
                // A vacant seat would be a peer that is down for ever.
                .meterFilter(MeterFilter.deny(id -> id.getTags().stream().anyMatch(ofVacantSeats::contains)))
                .meterFilter(new MeterFilter() {
                    @Override
                    public Meter.Id map(Meter.Id id) {
                        return new Meter.Id(
                                id.getName(),
                                Tags.of(id.getTags()),
                                id.getBaseUnit(),
                                names.meaningOf(id),
                                id.getType());
                    }

                    @Override
                    public DistributionStatisticConfig configure(Meter.Id id, DistributionStatisticConfig config) {
                        return DistributionStatisticConfig.builder()
                                .serviceLevelObjectives(BUCKET_NANOS)
                                .build()
                                .merge(config);
                    }
                });
        return registry;
    }

    /** Not thread-safe. */
    String scrape() {
        if (text.isEmpty() || System.nanoTime() - scrapedAtNanos > FRESH_NANOS) {
            text = registry.scrape();
            scrapedAtNanos = System.nanoTime();
        }
        return text;
    }

    /** Serving is deterministic and depends on no library with a clock, so it keeps plain counts. */
    private void addServing(Supplier<Map<String, Long>> counters) {
        for (String name : counters.get().keySet()) {
            DoubleSupplier reading = () -> counters.get().getOrDefault(name, 0L);
            switch (name) {
                case "clients.connections",
                        "clients.subscriptions",
                        "clients.backlog-reads",
                        "admission.credit-bytes",
                        "admission.held-bytes",
                        "admission.waiting-bytes" -> level(name, reading);
                case "admission.delay-micros", "admission.usual-delay-micros" ->
                    level(name.replace("-micros", ".seconds"), () -> reading.getAsDouble() / 1e6);
                case "clients.wait-micros" ->
                    total("clients.wait.seconds", Tags.empty(), () -> reading.getAsDouble() / 1e6);
                default -> total(name, Tags.empty(), reading);
            }
        }
    }

    private void addReplica(HealthSampler healthSampler) {
        level("healthy", () -> oneIf(healthSampler.whyUnhealthy().isEmpty()));
        level("ready", () -> oneIf(healthSampler.whyNotReady().isEmpty()));
        level("halted", () -> oneIf(healthSampler.whyHalted().isPresent()));
        level("voters", () -> healthSampler.status().voters());
        level("voters.slow", () -> healthSampler.status().slowVoters());
        level("longest.wait.seconds", () -> healthSampler.status().longestWaitMillis() / 1e3);
        level("quorum", seat::quorum);
        level("partitions", () -> healthSampler.status().partitions());
        level("partitions.abstaining", () -> healthSampler.status().abstaining());
        level("partitions.leaderless", () -> healthSampler.status().changingView());
        level("governance.height", () -> healthSampler.status().governanceHeight());
        total("leader.changes", Tags.empty(), () -> healthSampler.status().leaderChanges());
        total("batches.certified", Tags.empty(), () -> healthSampler.status().certifiedBatches());
        for (Standing standing : Standing.values()) {
            Tags tags = Tags.of("standing", standing.name().toLowerCase(Locale.ROOT));
            level("standing", tags, () -> oneIf(healthSampler.shownStanding() == standing));
        }
        for (int i = 0; i < seat.size(); i++) {
            int member = i;
            level(
                    "peers.alive",
                    Meters.about(member),
                    () -> oneIf(healthSampler.status().alive().get(member)));
            level(
                    "partitions.led",
                    Meters.about(member),
                    () -> healthSampler.status().ledBy().get(member));
        }
    }

    private void addProcess() {
        new JvmMemoryMetrics().bindTo(registry);
        new FileDescriptorMetrics().bindTo(registry);
        new UptimeMetrics().bindTo(registry);
        total(
                "process.cpu.seconds",
                Tags.empty(),
                () -> ProcessHandle.current()
                                .info()
                                .totalCpuDuration()
                                .orElse(Duration.ZERO)
                                .toMillis()
                        / 1e3);
        // Read when scraped. The library's own meter would run code after every collection.
        for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
            Tags tags = Tags.of("gc", collector.getName());
            total("jvm.gc.seconds", tags, () -> collector.getCollectionTime() / 1e3);
        }
    }

    private void level(String name, DoubleSupplier reading) {
        level(name, Tags.empty(), reading);
    }

    private void level(String metric, Tags tags, DoubleSupplier reading) {
        Gauge.builder(metric, reading::getAsDouble).tags(tags).register(registry);
    }

    /** The registry holds its first argument weakly, so that is this object and not the reading. */
    private void total(String metric, Tags tags, DoubleSupplier reading) {
        FunctionCounter.builder(metric, this, _ -> reading.getAsDouble())
                .tags(tags)
                .register(registry);
    }

    private static int oneIf(boolean condition) {
        return condition ? 1 : 0;
    }
}
