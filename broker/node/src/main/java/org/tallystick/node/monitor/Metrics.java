package org.tallystick.node.monitor;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.node.work.Statistics;

/**
 * Shows Prometheus what the node counts anyway. Nothing is ever recorded here: every meter reads a number when it is
 * scraped. Only the roster's names become labels, so no number of topics, partitions or apps adds a series.
 */
final class Metrics {
    private static final String PREFIX = "tallystick.";
    private static final Pattern ABOUT_A_MEMBER = Pattern.compile("(.+)\\.([0-9]{1,2})");

    /** The rest of serving's counters only rise. */
    private static final Set<String> SERVING_LEVELS = Set.of("clients.connections", "clients.subscriptions");

    /** A scraper in a tight loop gets the same text again. */
    private static final long FRESH_NANOS = 200_000_000;

    private final PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    private final Seat seat;
    private final Statistics statistics;
    private final Supplier<Map<String, Long>> servingCounters;
    private final Set<String> registered = new HashSet<>();
    private final TreeMap<String, Long> values = new TreeMap<>();
    private String text = "";
    private long scrapedAtNanos;

    Metrics(
            Seat seat,
            HealthSampler healthSampler,
            Statistics statistics,
            Supplier<Map<String, Long>> servingCounters) {
        this.seat = seat;
        this.statistics = statistics;
        this.servingCounters = servingCounters;
        registry.config().commonTags("member", seat.roster().memberName(seat.member()), "group", "" + seat.groupId());
        addReplica(healthSampler);
        addProcess();
    }

    /** Not thread-safe. */
    String scrape() {
        if (text.isEmpty() || System.nanoTime() - scrapedAtNanos > FRESH_NANOS) {
            Map<String, Long> ofServing = servingCounters.get();
            values.putAll(statistics.snapshot());
            values.putAll(ofServing);
            for (String name : values.keySet()) {
                if (registered.add(name)) {
                    addStatistic(
                            name,
                            ofServing.containsKey(name) ? !SERVING_LEVELS.contains(name) : statistics.isTotal(name));
                }
            }
            text = registry.scrape();
            scrapedAtNanos = System.nanoTime();
        }
        return text;
    }

    private void addStatistic(String name, boolean isTotal) {
        // A sum over the members is Prometheus's to make.
        if (values.containsKey(name + ".0") || values.containsKey(name + ".1")) {
            return;
        }
        Matcher about = ABOUT_A_MEMBER.matcher(name);
        boolean isAboutAMember = about.matches();
        Tags tags = isAboutAMember ? peer(Integer.parseInt(about.group(2))) : Tags.empty();
        String plain = isAboutAMember ? about.group(1) : name;
        double perSecond = plain.endsWith("micros") ? 1e6 : plain.endsWith("millis") ? 1e3 : 1;
        String metric =
                PREFIX + plain.replaceFirst("(micros|millis)$", "seconds").replace('-', '.');
        String help = "See " + plain + " in docs/reference/node.md.";
        DoubleSupplier reading = () -> values.getOrDefault(name, 0L) / perSecond;
        if (isTotal) {
            total(metric, help, tags, reading);
        } else {
            level(metric, help, tags, reading);
        }
    }

    private void addReplica(HealthSampler healthSampler) {
        level(
                "healthy",
                "1 while /health answers 200.",
                () -> oneIf(healthSampler.whyUnhealthy().isEmpty()));
        level(
                "ready",
                "1 while /ready answers 200.",
                () -> oneIf(healthSampler.whyNotReady().isEmpty()));
        level(
                "halted",
                "1 while this node sees that its group does not certify.",
                () -> oneIf(healthSampler.whyHalted().isPresent()));
        level(
                "voters",
                "Members that it hears and that say that they vote.",
                () -> healthSampler.status().voters());
        level(
                "longest.wait.seconds",
                "How long the oldest slice has waited for its certificate.",
                () -> healthSampler.status().longestWaitMillis() / 1e3);
        level("quorum", "How many members publishing needs.", seat::quorum);
        level(
                "partitions",
                "Partitions that this node holds.",
                () -> healthSampler.status().partitions());
        level(
                "partitions.abstaining",
                "Those in which it may not vote.",
                () -> healthSampler.status().abstaining());
        level(
                "partitions.leaderless",
                "Those that wait for a new leader.",
                () -> healthSampler.status().changingView());
        level(
                "governance.height",
                "Batches in the governance log.",
                () -> healthSampler.status().governanceHeight());
        total(
                PREFIX + "leader.changes",
                "Of all partitions.",
                Tags.empty(),
                () -> healthSampler.status().leaderChanges());
        total(
                PREFIX + "batches.certified",
                "Of all partitions.",
                Tags.empty(),
                () -> healthSampler.status().certifiedBatches());
        for (Standing standing : Standing.values()) {
            Tags tags = Tags.of("standing", standing.name().toLowerCase(Locale.ROOT));
            level(
                    PREFIX + "standing",
                    "1 for the present one.",
                    tags,
                    () -> oneIf(healthSampler.status().standing() == standing));
        }
        for (int i = 0; i < seat.size(); i++) {
            int member = i;
            level(
                    PREFIX + "peers.alive",
                    "1 if this node hears it.",
                    peer(member),
                    () -> oneIf(healthSampler.status().alive().get(member)));
            level(
                    PREFIX + "partitions.led",
                    "Partitions that it leads.",
                    peer(member),
                    () -> healthSampler.status().ledBy().get(member));
        }
    }

    private void addProcess() {
        new JvmMemoryMetrics().bindTo(registry);
        new FileDescriptorMetrics().bindTo(registry);
        new UptimeMetrics().bindTo(registry);
        total(
                "process.cpu.seconds",
                "Processor time used.",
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
            total("jvm.gc.seconds", "Time spent in collections.", tags, () -> collector.getCollectionTime() / 1e3);
        }
    }

    private Tags peer(int member) {
        return Tags.of("peer", member < seat.size() ? seat.roster().memberName(member) : "member-" + member);
    }

    private void level(String name, String help, DoubleSupplier reading) {
        level(PREFIX + name, help, Tags.empty(), reading);
    }

    private void level(String metric, String help, Tags tags, DoubleSupplier reading) {
        Gauge.builder(metric, reading::getAsDouble).description(help).tags(tags).register(registry);
    }

    /** The registry holds its first argument weakly, so that is this object and not the reading. */
    private void total(String metric, String help, Tags tags, DoubleSupplier reading) {
        FunctionCounter.builder(metric, this, _ -> reading.getAsDouble())
                .description(help)
                .tags(tags)
                .register(registry);
    }

    private static int oneIf(boolean condition) {
        return condition ? 1 : 0;
    }
}
