package org.tallystick.node.monitor;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.node.clients.OpenFiles;
import org.tallystick.node.http.HttpRoutes;
import org.tallystick.node.http.Response;
import org.tallystick.node.work.Statistics;

/** Answers {@code /metrics}, {@code /health} and {@code /ready}. docs/guides/operations.md describes them. */
public final class Monitoring {
    private final Seat seat;
    private final HealthSampler healthSampler;
    private final Statistics statistics;
    private final Supplier<Map<String, Long>> servingCounters;

    /** Made at the first scrape, so that a starting node does not load the library. */
    private @Nullable Metrics metrics;

    public Monitoring(
            Seat seat,
            HealthSampler healthSampler,
            Statistics statistics,
            Supplier<Map<String, Long>> servingCounters) {
        this.seat = seat;
        this.healthSampler = healthSampler;
        this.statistics = statistics;
        this.servingCounters = servingCounters;
    }

    public HttpRoutes addTo(HttpRoutes routes) {
        return routes.get("/metrics", _ -> scrape())
                .get("/health", _ -> verdict(healthSampler.whyUnhealthy()))
                .get("/ready", _ -> verdict(healthSampler.whyNotReady()));
    }

    private synchronized Response scrape() {
        if (metrics == null) {
            metrics = new Metrics(seat, healthSampler, statistics, servingCounters);
        }
        return Response.of(200, "text/plain; version=0.0.4; charset=utf-8", metrics.scrape());
    }

    /** It also says which node this is, and what {@code tally doctor} cannot see from outside. */
    private Response verdict(Optional<String> problem) {
        var body = JsonNodeFactory.instance
                .objectNode()
                .put("ok", problem.isEmpty())
                .put("problem", problem.orElse(null))
                .put("halted", healthSampler.whyHalted().isPresent())
                .put("exchange", seat.roster().exchange().toString())
                .put("member", seat.roster().memberName(seat.member()))
                .put("group", seat.groupId())
                .put("openFileLimit", OpenFiles.limit());
        return Response.of(problem.isEmpty() ? 200 : 503, "application/json", body + "\n");
    }
}
