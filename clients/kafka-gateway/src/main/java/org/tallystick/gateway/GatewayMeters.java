package org.tallystick.gateway;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.ProduceResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.tallystick.gateway.habits.ClientSoftware;
import org.tallystick.gateway.wire.RequestHandler;

/** What Prometheus sees of a gateway. Only the names of groups come from clients, and their number is bounded. Thread-safe. */
final class GatewayMeters {
    private static final String PREFIX = "tallystick.gateway.";

    private final PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    private final AtomicInteger connections = new AtomicInteger();
    private final MultiGauge lag = MultiGauge.builder(PREFIX + "lag.records")
            .description("Records beyond a group's committed offsets.")
            .register(registry);

    GatewayMeters(Supplier<Number> freeMemoryBytes) {
        Gauge.builder(PREFIX + "connections", connections::get)
                .description("Connections that have logged in and sent a request.")
                .register(registry);
        Gauge.builder(PREFIX + "free.memory.bytes", freeMemoryBytes)
                .description("What is left of the memory that the users share.")
                .register(registry);
    }

    void addApp(String app, BooleanSupplier holdsClaim) {
        Gauge.builder(PREFIX + "claim.held", () -> holdsClaim.getAsBoolean() ? 1 : 0)
                .description("1 while a quorum confirms that this gateway serves the app.")
                .tag("app", app)
                .register(registry);
    }

    /** The same handler, whose requests are counted. */
    RequestHandler measuring(String app, RequestHandler handler) {
        connections.incrementAndGet();
        var timers = new EnumMap<ApiKeys, Timer>(ApiKeys.class);
        return new RequestHandler() {
            @Override
            public CompletableFuture<? extends ApiMessage> answer(
                    RequestHeader header, AbstractRequest request, ClientSoftware software, long beganAtNanos) {
                Timer timer = timers.computeIfAbsent(header.apiKey(), api -> timerOf(app, api));
                return handler.answer(header, request, software, beganAtNanos).whenComplete((answer, _) -> {
                    timer.record(System.nanoTime() - beganAtNanos, TimeUnit.NANOSECONDS);
                    if (answer instanceof ProduceResponseData produced) {
                        countBatches(app, produced);
                    }
                });
            }

            @Override
            public ApiMessage recheck(ApiMessage answer) {
                return handler.recheck(answer);
            }

            @Override
            public void close() {
                connections.decrementAndGet();
                handler.close();
            }
        };
    }

    private Timer timerOf(String app, ApiKeys api) {
        return Timer.builder(PREFIX + "request")
                .description("From a request's first byte until its answer is ready.")
                .tags("app", app, "request", api.name)
                .register(registry);
    }

    private void countBatches(String app, ProduceResponseData answer) {
        new ProduceResponse(answer)
                .errorCounts()
                .forEach((error, count) -> Counter.builder(PREFIX + "batches")
                        .description("Produced batches, by the error that they got. NONE means acknowledged.")
                        .tags("app", app, "error", error.name())
                        .register(registry)
                        .increment(count));
    }

    /** @param byApp and then by group */
    void setLags(Map<String, Map<String, Long>> byApp) {
        var rows = new ArrayList<MultiGauge.Row<?>>();
        byApp.forEach((app, groups) -> groups.forEach(
                (group, records) -> rows.add(MultiGauge.Row.of(Tags.of("app", app, "group", group), records))));
        lag.register(rows, true);
    }

    String scrape() {
        return registry.scrape();
    }
}
