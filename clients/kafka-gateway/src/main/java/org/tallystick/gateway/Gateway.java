package org.tallystick.gateway;

import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.tallystick.client.ClientRuntime;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.config.ClientProfile;
import org.tallystick.gateway.claim.PeerProbes;
import org.tallystick.gateway.wire.Futures;
import org.tallystick.gateway.wire.KafkaErrors;
import org.tallystick.gateway.wire.KafkaListener;
import org.tallystick.gateway.wire.LoginPolicy;
import org.tallystick.gateway.wire.ServedElsewhereException;

/** A running gateway. It writes nothing to its own disk: all that must outlive it is in the exchange. */
public final class Gateway implements AutoCloseable {

    private static final int THREADS = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 8);

    /** Long enough to take over while leaders change, or the gateway would call itself ready and then be refused. */
    private static final long START_WAIT_SECONDS = 30;

    private static final long STUCK_SECONDS = 5;

    /** Each partition's end takes a question to a quorum. */
    private static final Duration LAGS_LAST = Duration.ofSeconds(10);

    private static final long LAGS_WAIT_SECONDS = 2;

    private final KafkaListener listener;
    private final ClientRuntime runtime;
    private final ServedApps apps;
    private final PeerProbes probes;

    private long lagsAtNanos = System.nanoTime() - LAGS_LAST.toNanos();

    /** Returns once it listens. It connects to the exchange when a Kafka client first needs that. */
    public Gateway(GatewayOptions options) throws IOException {
        this(options, false);
    }

    private Gateway(GatewayOptions options, boolean claimsFirst) throws IOException {
        this.listener = new KafkaListener(options.listen(), options.loginPolicy(), THREADS);
        this.runtime = new ClientRuntime(THREADS);
        this.apps = new ServedApps(
                options,
                new ServedApps.Surroundings(
                        options.advertisedAt(listener.port()),
                        options.listen().getHostString() + ":" + listener.port() + " on " + hostName(),
                        profile -> runtime.connectSpread(profile, ClientOptions.DEFAULT),
                        listener::nextThread,
                        listener::freeMemoryBytes));
        this.probes = new PeerProbes(apps.peers());
        apps.stopped().thenRun(listener::stopAccepting);
        if (claimsFirst && options.loginPolicy() instanceof LoginPolicy.Open(ClientProfile only)) {
            Throwable refusal = apps.claim(only, START_WAIT_SECONDS)
                    .handle((_, error) -> error)
                    .join();
            if (refusal != null) {
                close();
                throw (ServedElsewhereException) KafkaErrors.causeOf(refusal);
            }
        }
        listener.open(apps);
    }

    /**
     * Like the constructor, but a gateway for a single app first finds out whether another serves it.
     *
     * @throws ServedElsewhereException if so
     */
    public static Gateway unlessServedElsewhere(GatewayOptions options) throws IOException {
        return new Gateway(options, true);
    }

    private static String hostName() {
        try {
            return InetAddress.getLocalHost().getHostName();
        } catch (UnknownHostException e) {
            return "host " + UUID.randomUUID();
        }
    }

    /** What to give Kafka clients as {@code bootstrap.servers}. */
    public String address() {
        return apps.peers().own().toString();
    }

    /** Completes if it has stopped listening, because another gateway serves its only app. */
    public CompletableFuture<ServedElsewhereException> stopped() {
        return apps.stopped();
    }

    /** In Prometheus's text format. It may wait for two seconds. */
    public synchronized String metrics() {
        if (System.nanoTime() - lagsAtNanos > LAGS_LAST.toNanos()) {
            lagsAtNanos = System.nanoTime();
            var byApp = new ConcurrentHashMap<String, Map<String, Long>>();
            Futures.forEach(
                            apps.all(),
                            shared -> shared.coordinator()
                                    .lags()
                                    .thenApply(lags -> byApp.merge(
                                            shared.app().name(), lags, (one, other) -> one.isEmpty() ? other : one)))
                    .orTimeout(LAGS_WAIT_SECONDS, TimeUnit.SECONDS)
                    .handle((_, _) -> true)
                    .join();
            apps.meters.setLags(byApp);
        }
        return apps.meters.scrape();
    }

    /** Empty unless a restart would help. It may wait for some seconds. */
    public Optional<String> whyUnhealthy() {
        return listener.whenAllThreadsRespond()
                .thenApply(_ -> Optional.<String>empty())
                .completeOnTimeout(
                        Optional.of("A thread that serves clients is stuck."), STUCK_SECONDS, TimeUnit.SECONDS)
                .join();
    }

    /** Empty while users can log in, and it can serve all its apps' groups and idempotent producers, or knows who does. An app that is revoked does not count. */
    public Optional<String> whyNotReady() {
        List<String> unserved = apps.all().stream()
                .filter(shared -> !shared.claim().isValid()
                        && !shared.claim().knowsItsHolder()
                        && !shared.app().revoked().isDone()
                        && !isAGuestThatWaits(shared))
                .map(shared -> shared.app().name())
                .toList();
        return unserved.isEmpty()
                ? listener.whyNobodyLogsIn()
                : Optional.of("No quorum confirms that this gateway serves " + String.join(", ", unserved) + ".");
    }

    /** Until its first grant a guest has no topic for a claim. That must not take the gateway from its other users. */
    private static boolean isAGuestThatWaits(RequestRouter.Shared shared) {
        return shared.app().id().isGuest()
                && !shared.claim().hasBeenHeld()
                && shared.app().topics().isConfirmedLately();
    }

    /** Messages that it has not acknowledged may still be logged, and their producers send them again. */
    @Override
    public void close() {
        probes.close();
        listener.close();
        runtime.close();
    }
}
