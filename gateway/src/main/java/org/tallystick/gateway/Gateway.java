package org.tallystick.gateway;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import org.tallystick.client.ClientRuntime;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.gateway.admin.Cluster;
import org.tallystick.gateway.groups.Coordinator;
import org.tallystick.gateway.produce.Produce;
import org.tallystick.gateway.wire.App;
import org.tallystick.gateway.wire.Listener;
import org.tallystick.gateway.wire.Session;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.transport.config.ClientProfile;

/** A running gateway. It writes nothing to its own disk: all that must outlive it is in the exchange. */
public final class Gateway implements AutoCloseable {
    private static final int THREADS = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 8);

    private final GatewayOptions options;
    private final Listener listener;
    private final ClientRuntime runtime;
    private final Cluster cluster;
    private final Map<AppId, AppSession.Shared> apps = new ConcurrentHashMap<>();

    /** Returns once it listens. It connects to the exchange when a Kafka client first needs that. */
    public Gateway(GatewayOptions options) throws IOException {
        this.options = options;
        this.listener = new Listener(options.listen(), options.entrance(), THREADS, this::open);
        this.runtime = new ClientRuntime(THREADS);
        this.cluster = new Cluster(options.advertisedHost(), listener.port());
        listener.open();
    }

    /** What to give Kafka clients as {@code bootstrap.servers}. */
    public String address() {
        return cluster.host() + ":" + cluster.port();
    }

    private Session open(ClientProfile profile, ScheduledExecutorService thread, String clientHost) {
        return new AppSession(
                apps.computeIfAbsent(profile.credential().app(), _ -> connect(profile)), cluster, thread, clientHost);
    }

    private AppSession.Shared connect(ClientProfile profile) {
        AppId id = profile.credential().app();
        String member = profile.roster().memberName(id.member());
        var app = new App(runtime.connect(profile, ClientOptions.DEFAULT), member, id.name());
        return new AppSession.Shared(
                app,
                new Produce(app, options.id(), options.producerIdle()),
                new Coordinator(app, listener.nextThread()));
    }

    /** Messages that it has not acknowledged may still be logged, and their producers send them again. */
    @Override
    public void close() {
        listener.close();
        runtime.close();
    }
}
