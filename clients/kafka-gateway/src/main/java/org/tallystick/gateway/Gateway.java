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
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tallystick.client.ClientRuntime;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.config.ClientProfile;
import org.tallystick.gateway.admin.TopicsOnFirstUse;
import org.tallystick.gateway.claim.PeerGateways;
import org.tallystick.gateway.claim.ServingClaim;
import org.tallystick.gateway.groups.GroupCoordinator;
import org.tallystick.gateway.produce.ProduceHandler;
import org.tallystick.gateway.wire.ConnectionHandle;
import org.tallystick.gateway.wire.Futures;
import org.tallystick.gateway.wire.GatewayApp;
import org.tallystick.gateway.wire.GatewayStanding;
import org.tallystick.gateway.wire.Inflow;
import org.tallystick.gateway.wire.KafkaErrors;
import org.tallystick.gateway.wire.KafkaListener;
import org.tallystick.gateway.wire.LoginPolicy;
import org.tallystick.gateway.wire.MemoryShare;
import org.tallystick.gateway.wire.RequestHandler;
import org.tallystick.gateway.wire.ServedElsewhereException;
import org.tallystick.ledger.roster.Address;
import org.tallystick.ledger.roster.AppId;

/** A running gateway. It writes nothing to its own disk: all that must outlive it is in the exchange. */
public final class Gateway implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Gateway.class);
    private static final int THREADS = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 8);

    /** Below the ten seconds for which Kafka's clients wait to be logged in. */
    private static final long LOGIN_WAIT_SECONDS = 8;

    /** Long enough to take over while leaders change, or the gateway would call itself ready and then be refused. */
    private static final long START_WAIT_SECONDS = 30;

    private static final long STUCK_SECONDS = 5;

    /** Each partition's end takes a question to a quorum. */
    private static final Duration LAGS_LAST = Duration.ofSeconds(10);

    private static final long LAGS_WAIT_SECONDS = 2;

    private final GatewayOptions options;
    private final KafkaListener listener;
    private final ClientRuntime runtime;
    private final PeerGateways peers;
    private final GatewayMeters meters;
    private final String socket;
    private final Map<AppId, RequestRouter.Shared> apps = new ConcurrentHashMap<>();
    private final CompletableFuture<ServedElsewhereException> stopped = new CompletableFuture<>();

    private long lagsAtNanos = System.nanoTime() - LAGS_LAST.toNanos();

    /** Returns once it listens. It connects to the exchange when a Kafka client first needs that. */
    public Gateway(GatewayOptions options) throws IOException {
        this(options, false);
    }

    private Gateway(GatewayOptions options, boolean claimsFirst) throws IOException {
        this.options = options;
        this.listener = new KafkaListener(options.listen(), options.loginPolicy(), THREADS, new Sessions());
        this.meters = new GatewayMeters(listener::freeMemoryBytes);
        this.runtime = new ClientRuntime(THREADS);
        this.peers = new PeerGateways(
                new Address(options.advertisedHost(), listener.port()),
                options.cluster(),
                () -> apps.values().forEach(shared -> shared.claim().onPeerLost()));
        this.socket = options.listen().getHostString() + ":" + listener.port() + " on " + hostName();
        if (claimsFirst && options.loginPolicy() instanceof LoginPolicy.Open(ClientProfile only)) {
            Throwable refusal =
                    claim(only, START_WAIT_SECONDS).handle((_, error) -> error).join();
            if (refusal != null) {
                close();
                throw (ServedElsewhereException) KafkaErrors.causeOf(refusal);
            }
        }
        listener.open();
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
        return peers.own().toString();
    }

    /** Completes if it has stopped listening, because another gateway serves its only app. */
    public CompletableFuture<ServedElsewhereException> stopped() {
        return stopped;
    }

    /** In Prometheus's text format. It may wait for two seconds. */
    public synchronized String metrics() {
        if (System.nanoTime() - lagsAtNanos > LAGS_LAST.toNanos()) {
            lagsAtNanos = System.nanoTime();
            var byApp = new ConcurrentHashMap<String, Map<String, Long>>();
            Futures.forEach(
                            apps.values(),
                            shared -> shared.coordinator()
                                    .lags()
                                    .thenApply(lags -> byApp.merge(
                                            shared.app().name(), lags, (one, other) -> one.isEmpty() ? other : one)))
                    .orTimeout(LAGS_WAIT_SECONDS, TimeUnit.SECONDS)
                    .handle((_, _) -> true)
                    .join();
            meters.setLags(byApp);
        }
        return meters.scrape();
    }

    /** Empty unless a restart would help. It may wait for some seconds. */
    public Optional<String> whyUnhealthy() {
        return listener.whenAllThreadsRespond()
                .thenApply(_ -> Optional.<String>empty())
                .completeOnTimeout(
                        Optional.of("A thread that serves clients is stuck."), STUCK_SECONDS, TimeUnit.SECONDS)
                .join();
    }

    /** Empty while it can serve all its apps' groups and idempotent producers, or knows who does. An app that is revoked does not count. */
    public Optional<String> whyNotReady() {
        List<String> unserved = apps.values().stream()
                .filter(shared -> !shared.claim().isValid()
                        && !shared.claim().knowsItsHolder()
                        && !shared.app().revoked().isDone())
                .map(shared -> shared.app().name())
                .toList();
        return unserved.isEmpty()
                ? Optional.empty()
                : Optional.of("No quorum confirms that this gateway serves " + String.join(", ", unserved) + ".");
    }

    private final class Sessions implements RequestHandler.Source {
        @Override
        public CompletableFuture<Void> admit(ClientProfile profile) {
            return claim(profile, LOGIN_WAIT_SECONDS);
        }

        @Override
        public GatewayStanding standing() {
            if (apps.values().stream().anyMatch(shared -> shared.claim().isValid())) {
                return GatewayStanding.SERVING;
            }
            return apps.values().stream().anyMatch(shared -> shared.claim().hasLapsed())
                    ? GatewayStanding.CUT_OFF
                    : GatewayStanding.IDLE;
        }

        @Override
        public RequestHandler open(
                ClientProfile profile,
                MemoryShare memory,
                ScheduledExecutorService thread,
                String clientHost,
                ConnectionHandle connection,
                Inflow inflow) {
            RequestRouter.Shared shared = sharedBy(profile);
            return meters.measuring(
                    shared.app().name(),
                    new RequestRouter(shared, peers, memory, thread, clientHost, connection, inflow));
        }
    }

    /** Fails only if a gateway outside its cluster serves the app. Reading needs no claim, so it must go on without a quorum (P5). */
    private CompletableFuture<Void> claim(ClientProfile profile, long waitSeconds) {
        ServingClaim claim = sharedBy(profile).claim();
        return (claim.knowsItsHolder() ? claim.locate().<Void>thenApply(_ -> null) : claim.confirmedLately())
                .copy()
                .orTimeout(waitSeconds, TimeUnit.SECONDS)
                .exceptionally(error -> {
                    if (KafkaErrors.causeOf(error) instanceof ServedElsewhereException refusal) {
                        if (refusal.isByAPeer()) {
                            return null;
                        }
                        throw refusal;
                    }
                    LOG.warn(
                            "Groups and idempotent producers of {} cannot be served yet: {}",
                            profile.credential().app().name(),
                            KafkaErrors.asKafkas(error).getMessage());
                    return null;
                });
    }

    private RequestRouter.Shared sharedBy(ClientProfile profile) {
        return apps.computeIfAbsent(profile.credential().app(), _ -> connect(profile));
    }

    private RequestRouter.Shared connect(ClientProfile profile) {
        AppId id = profile.credential().app();
        String member = profile.roster().memberName(id.member());
        var app = new GatewayApp(runtime.connect(profile, ClientOptions.DEFAULT), member, id, options.topics());
        ScheduledExecutorService thread = listener.nextThread();
        var claim = new ServingClaim(app, thread, socket, peers);
        var shared = new RequestRouter.Shared(
                app,
                claim,
                new ProduceHandler(app, claim, thread, options.producerIdle()),
                new GroupCoordinator(app, claim, thread),
                new TopicsOnFirstUse(app));
        String name = app.name();
        meters.addApp(name, () -> holdsClaimOf(name));
        claim.lost().thenAccept(reason -> stopServing(profile, shared, reason));
        return shared;
    }

    private boolean holdsClaimOf(String app) {
        return apps.values().stream()
                .anyMatch(shared ->
                        shared.app().name().equals(app) && shared.claim().isValid());
    }

    /** With several users the others go on, and the app's next login asks again. In a cluster it stands by from then on. */
    private void stopServing(ClientProfile profile, RequestRouter.Shared shared, ServedElsewhereException reason) {
        shared.coordinator().close();
        Thread.startVirtualThread(shared.app().client()::close);
        if (options.loginPolicy() instanceof LoginPolicy.Open && !reason.isByAPeer()) {
            listener.stopAccepting();
            stopped.complete(reason);
        } else {
            LOG.warn("{}", reason.getMessage());
            apps.remove(profile.credential().app(), shared);
            if (reason.isByAPeer()) {
                var _ = sharedBy(profile).claim().locate();
            }
        }
    }

    /** Messages that it has not acknowledged may still be logged, and their producers send them again. */
    @Override
    public void close() {
        peers.close();
        listener.close();
        runtime.close();
    }
}
