package org.tallystick.node.upkeep;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import org.tallystick.ledger.log.FormatLevel;
import org.tallystick.node.work.Meters;
import org.tallystick.node.work.ReplicaInbox;
import org.tallystick.node.work.Worker;
import org.tallystick.serving.NodeDurations;

/** Shows which release a node runs, and whether the members could vote in a higher format level without stopping it. */
public final class VersionGauges {
    /** 0 until the replica has first been asked. */
    private volatile int level;

    public VersionGauges(MeterRegistry meters) {
        String release =
                Objects.requireNonNullElse(VersionGauges.class.getPackage().getImplementationVersion(), "unknown");
        Gauge.builder("release", () -> 1).tag(Meters.VERSION, release).register(meters);
        Gauge.builder("format.level", () -> level).register(meters);
        Gauge.builder("format.highest-level", () -> FormatLevel.LATEST).register(meters);
    }

    public void start(Worker timer, ReplicaInbox inbox) {
        inbox.poll(
                timer,
                Duration.of(NodeDurations.UPKEEP_MICROS, ChronoUnit.MICROS),
                replica -> level = replica.gauges().formatLevel());
    }
}
