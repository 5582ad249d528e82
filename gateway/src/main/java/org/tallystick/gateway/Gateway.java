package org.tallystick.gateway;

import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tallystick.client.ClientRuntime;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.gateway.admin.Cluster;
import org.tallystick.gateway.claim.ServingClaim;
import org.tallystick.gateway.groups.Coordinator;
import org.tallystick.gateway.produce.Produce;
import org.tallystick.gateway.wire.App;
import org.tallystick.gateway.wire.Entrance;
import org.tallystick.gateway.wire.Failures;
import org.tallystick.gateway.wire.Listener;
import org.tallystick.gateway.wire.MemoryShare;
import org.tallystick.gateway.wire.ServedElsewhere;
import org.tallystick.gateway.wire.Session;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.transport.config.ClientProfile;

/** A running gateway. It writes nothing to its own disk: all that must outlive it is in the exchange. */
public final class Gateway implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Gateway.class);
    private static final int THREADS = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 8);

    /** Below the ten seconds for which Kafka's clients wait to be logged in. */
    private static final long LOGIN_WAIT_SECONDS = 8;

    /** Long enough to take over while leaders change, or the gateway would call itself ready and then be refused. */
    private static final long START_WAIT_SECONDS = 30;

    private final GatewayOptions options;
    private final Listener listener;
    private final ClientRuntime runtime;
    private final Cluster cluster;
    private final String socket;
    private final Map<AppId, AppSession.Shared> apps = new ConcurrentHashMap<>();
    private final CompletableFuture<ServedElsewhere> stopped = new CompletableFuture<>();

    /** Returns once it listens. It connects to the exchange when a Kafka client first needs that. */
    public Gateway(GatewayOptions options) throws IOException {
        this(options, false);
    }

    private Gateway(GatewayOptions options, boolean claimsFirst) throws IOException {
        this.options = options;
        this.listener = new Listener(options.listen(), options.entrance(), THREADS, new Sessions());
        this.runtime = new ClientRuntime(THREADS);
        this.cluster = new Cluster(options.advertisedHost(), listener.port());
        this.socket = options.listen().getHostString() + ":" + listener.port() + " on " + hostName();
        if (claimsFirst && options.entrance() instanceof Entrance.Open(ClientProfile only)) {
            Throwable refusal =
                    claim(only, START_WAIT_SECONDS).handle((_, error) -> error).join();
            if (refusal != null) {
                close();
                throw (ServedElsewhere) Failures.causeOf(refusal);
            }
        }
        listener.open();
    }

    /**
     * Like the constructor, but a gateway for a single app first finds out whether another serves it.
     *
     * @throws ServedElsewhere if so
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
        return cluster.host() + ":" + cluster.port();
    }

    /** Completes if it has stopped listening, because another gateway serves its only app. */
    public CompletableFuture<ServedElsewhere> stopped() {
        return stopped;
    }

    private final class Sessions implements Session.Source {
        @Override
        public CompletableFuture<Void> admit(ClientProfile profile) {
            return claim(profile, LOGIN_WAIT_SECONDS);
        }

        @Override
        public Session open(
                ClientProfile profile, MemoryShare memory, ScheduledExecutorService thread, String clientHost) {
            return new AppSession(sharedBy(profile), cluster, memory, thread, clientHost);
        }
    }

    /** Fails only if another gateway serves the app. Reading needs no claim, so it must go on without a quorum (P5). */
    private CompletableFuture<Void> claim(ClientProfile profile, long waitSeconds) {
        return sharedBy(profile)
                .claim()
                .confirmed()
                .copy()
                .orTimeout(waitSeconds, TimeUnit.SECONDS)
                .exceptionally(error -> {
                    if (Failures.causeOf(error) instanceof ServedElsewhere refusal) {
                        throw refusal;
                    }
                    LOG.warn(
                            "Groups and idempotent producers of {} cannot be served yet: {}",
                            profile.credential().app().name(),
                            Failures.asKafkas(error).getMessage());
                    return null;
                });
    }

    private AppSession.Shared sharedBy(ClientProfile profile) {
        return apps.computeIfAbsent(profile.credential().app(), _ -> connect(profile));
    }

    private AppSession.Shared connect(ClientProfile profile) {
        AppId id = profile.credential().app();
        String member = profile.roster().memberName(id.member());
        var app = new App(runtime.connect(profile, ClientOptions.DEFAULT), member, id.name());
        ScheduledExecutorService thread = listener.nextThread();
        var claim = new ServingClaim(app, thread, socket);
        var shared = new AppSession.Shared(
                app,
                claim,
                new Produce(app, claim, thread, options.producerIdle()),
                new Coordinator(app, claim, thread));
        claim.lost().thenAccept(reason -> stopServing(id, shared, reason));
        return shared;
    }

    /** With several users the others go on, and the app's next login asks again. */
    private void stopServing(AppId id, AppSession.Shared shared, ServedElsewhere reason) {
        shared.coordinator().close();
        Thread.startVirtualThread(shared.app().client()::close);
        if (options.entrance() instanceof Entrance.Open) {
            listener.stopAccepting();
            stopped.complete(reason);
        } else {
            LOG.warn("{}", reason.getMessage());
            apps.remove(id, shared);
        }
    }

    /** Messages that it has not acknowledged may still be logged, and their producers send them again. */
    @Override
    public void close() {
        listener.close();
        runtime.close();
    }
}
