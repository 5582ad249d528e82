package org.tallystick.node.clients;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.tallystick.ledger.log.LevelRule;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Credential;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.ledger.wire.ToNode;
import org.tallystick.node.work.RejectedConnections;
import org.tallystick.serving.NodeDurations;
import org.tallystick.serving.Serving;
import org.tallystick.serving.ShardThread;
import org.tallystick.transport.Acceptor;
import org.tallystick.transport.Connection;
import org.tallystick.transport.ConnectionHandler;
import org.tallystick.transport.LinkLimits;
import org.tallystick.transport.Listener;
import org.tallystick.transport.LocalIdentity;
import org.tallystick.transport.Loop;
import org.tallystick.transport.RemoteIdentity;
import org.tallystick.transport.Transport;
import org.tallystick.transport.TransportException;
import org.tallystick.transport.TransportException.Reason;

/** Accepts apps' connections, and gives each to the shard on its loop. */
public final class ClientPort implements Acceptor {
    /** Serving bounds what waits for a client, and drops the client rather than a frame. */
    private static final LinkLimits LIMITS = new LinkLimits(
            ToNode.MAX_FRAME_BYTES,
            256 * Limits.KIB,
            Integer.MAX_VALUE,
            Duration.of(4 * NodeDurations.HANDSHAKE_MICROS, ChronoUnit.MICROS));

    final ClientInterceptors interceptors;
    final ConnectionQuotas shares;
    final RejectedConnections dropped;
    final Counter bytesSent;
    final Counter bytesReceived;

    /** Those whose library lacks this release's latest level. They would stop if the members voted that in. */
    final LongAdder olderClients = new LongAdder();

    private final int ownMember;
    private final int members;
    /** This group's part of the node's heap. */
    private final long heapBytes;

    private final int maxConnections;
    private final Transport transport;
    private final Serving serving;
    private final Consumer<Credential> onWelcome;
    private final RejectedConnections rejectedConnections;

    /** {@code serving} must have been made with {@link #shardThreads} of the same transport. */
    public ClientPort(
            Seat seat,
            int maxClients,
            long heapBytes,
            Transport transport,
            Serving serving,
            Consumer<Credential> onWelcome,
            ClientInterceptors interceptors,
            MeterRegistry meters) {
        this.maxConnections = maxClients + ConnectionQuotas.reserved(seat.size());
        this.heapBytes = heapBytes;
        this.ownMember = seat.member();
        this.members = seat.size();
        this.shares = new ConnectionQuotas(seat, maxClients, meters);
        this.transport = transport;
        this.serving = serving;
        this.onWelcome = onWelcome;
        this.interceptors = interceptors;
        rejectedConnections = new RejectedConnections(meters, "clients.connections-refused");
        dropped = new RejectedConnections(meters, "clients.connections-dropped");
        bytesSent = meters.counter("clients.bytes-sent");
        bytesReceived = meters.counter("clients.bytes-received");
        Gauge.builder("format.older-clients", olderClients::sum).register(meters);
    }

    public static List<ShardThread> shardThreads(Transport transport) {
        return transport.loops().stream()
                .<ShardThread>map(LoopAsShardThread::new)
                .toList();
    }

    /** @param handshakes threads that serve nobody, so that a crowd of newcomers does not hold up those who are here */
    public Listener listen(Transport handshakes, InetSocketAddress address, LocalIdentity self) throws IOException {
        return handshakes.listen(address, self, LIMITS, maxConnections, this);
    }

    /** Most of a node's clients are its own member's, so they have the larger part. */
    @Override
    public long backlogBudgetBytes(int member) {
        return heapBytes / (member == ownMember ? 8 : 32);
    }

    @Override
    public Loop loopFor(RemoteIdentity peer, int lane, Loop present) {
        return transport.nextLoop();
    }

    @Override
    public void check(RemoteIdentity peer, int lane) throws TransportException {
        if (!(peer instanceof RemoteIdentity.App app)) {
            throw new TransportException(Reason.WRONG_PEER, "this port is for apps. Nodes use the peer address.");
        }
        AppId id = app.credential().app();
        if (id.member() >= members) {
            throw new TransportException(Reason.UNREACHABLE, "it is about to start again with more members.");
        }
        // Its credential would go on to the peers, and one of an earlier release would find that malformed.
        if (!LevelRule.isKnownAt(serving.level(), id)) {
            throw new TransportException(
                    Reason.UNREACHABLE,
                    id.isRenewal()
                            ? "it admits a guest's renewal only once the exchange is at format level 5. Until then, use the earlier credential."
                            : "it admits guests only once the exchange has a topic, and is at format level 4.");
        }
        String objection = shares.objectionTo(id, ConnectionQuotas.Kind.of(id, serving.isRevoked(id)));
        if (objection != null) {
            throw new TransportException(Reason.OVERLOADED, objection);
        }
        if (!serving.isRevoked(id)) {
            onWelcome.accept(app.credential());
        }
    }

    int level() {
        return serving.level();
    }

    @Override
    public ConnectionHandler accept(Connection connection) {
        return new ClientConnection(
                this, connection, serving.shard(connection.loop().index()));
    }

    @Override
    public void onRefused(String remoteAddress, TransportException cause) {
        rejectedConnections.record("Refused a client at " + remoteAddress, cause);
    }

    private record LoopAsShardThread(Loop loop) implements ShardThread {
        private static final long START_NANOS = System.nanoTime();

        @Override
        public void execute(Runnable task) {
            loop.executePromptly(task);
        }

        @Override
        public void schedule(long delayMicros, Runnable task) {
            loop.schedule(task, delayMicros);
        }

        @Override
        public long nowMicros() {
            return (System.nanoTime() - START_NANOS) / 1000;
        }
    }
}
