package org.tallystick.node.mirror;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tallystick.cold.BucketReader;
import org.tallystick.cold.objects.ObjectStore;
import org.tallystick.config.ClientProfile;
import org.tallystick.config.ConfigException;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.roster.Address;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.trust.EpochProof;
import org.tallystick.ledger.trust.LatestRoster;
import org.tallystick.node.http.HttpPort;
import org.tallystick.node.http.HttpRoutes;
import org.tallystick.node.http.Response;
import org.tallystick.node.logs.LogLimiter;
import org.tallystick.node.work.TaskScheduler;
import org.tallystick.transport.Acceptor;
import org.tallystick.transport.Connection;
import org.tallystick.transport.ConnectionHandler;
import org.tallystick.transport.LinkLimits;
import org.tallystick.transport.LocalIdentity;
import org.tallystick.transport.RemoteIdentity;
import org.tallystick.transport.Transport;
import org.tallystick.transport.TransportException;

/** A running mirror. */
public final class Mirror implements Acceptor, AutoCloseable {
    static final Logger LOG = LoggerFactory.getLogger(Mirror.class);
    /** They mostly wait for the object store. */
    private static final int READERS = 64;

    private static final int MAX_CONNECTIONS = 20_000;
    /** An app that has heard of a change of the roster first sends its proof. */
    private static final LinkLimits LIMITS = new LinkLimits(
            Long.BYTES + EpochProof.MAX_BYTES, 256 * Limits.KIB, Integer.MAX_VALUE, Duration.ofSeconds(10));

    final RightsFollower rights;
    final BucketReader bucket;
    /** Its queue is bounded by the requests that each connection may have open. */
    final TaskScheduler readers = TaskScheduler.forReads("mirror-reads", READERS, "a client");
    /** In KiB, for the answers that are being read or have yet to be written. Requests get it in their order. */
    final Semaphore memory = new Semaphore((int) (Runtime.getRuntime().maxMemory() / 4 / Limits.KIB), true);

    final LongAdder sentBytes = new LongAdder();
    final LongAdder refusals = new LongAdder();
    final LongAdder storeFailures = new LongAdder();
    final LongAdder connections = new LongAdder();
    private final ObjectStore store;
    private final Transport transport;
    private final Thread follower =
            Thread.ofPlatform().name("mirror-rights").daemon().unstarted(this::follow);
    private final @Nullable HttpPort http;

    /**
     * Returns once it serves.
     *
     * @param provenRoster the latest that the client behind {@code governance} knows
     * @throws ConfigException if it is set up wrongly
     * @throws IOException if it cannot reach its store or the members
     */
    public Mirror(MirrorConfig config, RightsFollower.Source governance, Supplier<Roster> provenRoster)
            throws IOException {
        ClientProfile profile = config.profile();
        if (profile.credential().app().isGuest()) {
            throw new ConfigException(
                    "A guest cannot tell who may read what, so a mirror needs the profile of a full app.");
        }
        int member = profile.credential().app().member();
        var rosters = new LatestRoster(profile.rosterMemory().extend(profile.roster()));
        rights = new RightsFollower(governance, provenRoster, rosters, System::nanoTime);
        store = config.store().get();
        bucket = new BucketReader(
                store, profile.roster().exchange(), member, Runtime.getRuntime().maxMemory() / 8, System::nanoTime);
        transport = new Transport("mirror", Runtime.getRuntime().availableProcessors());
        http = config.httpListen() == null ? null : new HttpPort(config.httpListen(), routes());
        try {
            if (!bucket.holdsAnything(profile.roster().groups().size())) {
                throw new ConfigException("The " + store + " holds no history of "
                        + profile.roster().memberName(member)
                        + " in this exchange. A mirror serves the store of the member that issued its profile. Give it the store from"
                        + " that member's node.json, and start it once a node has uploaded something.");
            }
            String problem = rights.renew();
            if (problem != null) {
                throw new IOException("The mirror cannot tell who may read what. " + problem);
            }
            listen(
                    config.listen(),
                    LocalIdentity.ofApp(
                            rosters, profile.credential(), profile.keys().signing()));
        } catch (IOException | RuntimeException e) {
            close();
            throw e;
        }
        follower.start();
        if (http != null) {
            http.start();
        }
    }

    private void listen(Address address, LocalIdentity self) {
        try {
            transport.listen(
                    new InetSocketAddress(address.host(), address.port()), self, LIMITS, MAX_CONNECTIONS, this);
        } catch (IOException e) {
            throw new ConfigException(
                    "The mirror cannot listen on " + address + ": " + e.getMessage() + ". Check \"listen\".", e);
        }
    }

    private void follow() {
        try {
            while (true) {
                Thread.sleep(RightsFollower.PERIOD);
                String problem = rights.renew();
                if (problem != null) {
                    LOG.warn(
                            LogLimiter.onceAPeriod("mirror-rights"),
                            "No quorum has confirmed who may read what. After a minute of that, the mirror serves nothing. {}",
                            problem);
                }
            }
        } catch (InterruptedException closed) {
            // That is how it is told to end.
        }
    }

    private HttpRoutes routes() {
        return new HttpRoutes()
                .get("/health", _ -> Response.text(200, "ok"))
                .get(
                        "/ready",
                        _ -> rights.current() != null
                                ? Response.text(200, "ok")
                                : Response.text(503, "No quorum has confirmed the governance log for a minute."))
                .get("/metrics", _ -> Response.of(200, "text/plain; version=0.0.4; charset=utf-8", metrics()));
    }

    private String metrics() {
        return """
                tallystick_mirror_sent_bytes_total %d
                tallystick_mirror_refusals_total %d
                tallystick_mirror_store_failures_total %d
                tallystick_mirror_connections %d
                """.formatted(sentBytes.sum(), refusals.sum(), storeFailures.sum(), connections.sum());
    }

    @Override
    public void check(RemoteIdentity peer, int lane) throws TransportException {
        if (!(peer instanceof RemoteIdentity.App)) {
            throw new TransportException(
                    TransportException.Reason.WRONG_PEER, "this is a mirror, and serves only apps.");
        }
    }

    @Override
    public ConnectionHandler accept(Connection connection) {
        return new MirrorSession(this, connection);
    }

    @Override
    public void onRefused(String remoteAddress, TransportException cause) {
        LOG.info(
                LogLimiter.onceAPeriod("mirror " + cause.reason()),
                "Refused {}: {}",
                remoteAddress,
                cause.getMessage());
    }

    @Override
    public void close() {
        follower.interrupt();
        transport.close();
        store.close();
        // What the loops held for unwritten answers is gone with them.
        memory.release(Integer.MAX_VALUE / 2);
        readers.close();
        if (http != null) {
            http.close();
        }
    }
}
