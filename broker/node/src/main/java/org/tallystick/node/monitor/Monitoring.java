package org.tallystick.node.monitor;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.node.http.HttpRoutes;
import org.tallystick.node.http.Response;
import org.tallystick.node.work.Meters;
import org.tallystick.transport.FileLimit;

/** Answers {@code /metrics}, {@code /health} and {@code /ready}. docs/guides/operations.md describes them. */
public final class Monitoring {
    public static final String COLD_IS_OFF = "off";
    public static final String COLD_IS_FAILING = "failing";

    private final Seat seat;
    private final Supplier<Roster> latestRoster;
    private final HealthSampler healthSampler;
    private final PrometheusMeterRegistry meters;
    private final Supplier<Map<String, Long>> servingCounters;
    private final BooleanSupplier refusesItsSecret;

    /** Made at the first scrape, so that a starting node does not wait for the JVM's own meters. */
    private @Nullable Metrics metrics;

    public Monitoring(
            Seat seat,
            Supplier<Roster> latestRoster,
            HealthSampler healthSampler,
            PrometheusMeterRegistry meters,
            Supplier<Map<String, Long>> servingCounters,
            BooleanSupplier refusesItsSecret) {
        this.refusesItsSecret = refusesItsSecret;
        this.seat = seat;
        this.latestRoster = latestRoster;
        this.healthSampler = healthSampler;
        this.meters = meters;
        this.servingCounters = servingCounters;
    }

    public HttpRoutes addTo(HttpRoutes routes) {
        return routes.get("/metrics", _ -> scrape())
                .get("/health", _ -> verdict(healthSampler.whyUnhealthy()))
                .get("/ready", _ -> verdict(healthSampler.whyNotReady()));
    }

    private synchronized Response scrape() {
        if (metrics == null) {
            metrics = new Metrics(seat, healthSampler, meters, servingCounters);
        }
        return Response.of(
                200,
                "text/plain; version=0.0.4; charset=utf-8",
                Meters.withNames(metrics.scrape(), latestRoster.get()));
    }

    /** It also says which node this is, and what {@code tally doctor} cannot see from outside. */
    private Response verdict(Optional<String> problem) {
        var body = JsonNodeFactory.instance
                .objectNode()
                .put("ok", problem.isEmpty())
                .put("problem", problem.orElse(null))
                .put("healthy", healthSampler.whyUnhealthy().isEmpty())
                .put("halted", healthSampler.whyHalted().isPresent())
                .put("exchange", seat.roster().exchange().toString())
                .put("member", seat.roster().memberName(seat.member()))
                .put("group", seat.groupId())
                .put("cold", coldState())
                .put("refusesItsSecret", refusesItsSecret.getAsBoolean())
                .put(
                        "replicaPercent",
                        Math.round(meters.get(ReplicaLoad.PERCENT).gauge().value()))
                .put("openFileLimit", FileLimit.ofThisProcess());
        return Response.of(problem.isEmpty() ? 200 : 503, "application/json", body + "\n");
    }

    private String coldState() {
        Gauge failing = meters.find("cold.failing").gauge();
        return failing == null ? COLD_IS_OFF : failing.value() == 0 ? "ok" : COLD_IS_FAILING;
    }
}
