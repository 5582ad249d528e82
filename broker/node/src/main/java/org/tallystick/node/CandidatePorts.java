package org.tallystick.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.tallystick.config.ConfigException;
import org.tallystick.ledger.roster.Address;
import org.tallystick.ledger.roster.NodeEntry;
import org.tallystick.ledger.roster.SeatChange;
import org.tallystick.node.peers.InboundPeers;
import org.tallystick.transport.Acceptor;
import org.tallystick.transport.Connection;
import org.tallystick.transport.ConnectionHandler;
import org.tallystick.transport.LinkLimits;
import org.tallystick.transport.Listener;
import org.tallystick.transport.LocalIdentity;
import org.tallystick.transport.RemoteIdentity;
import org.tallystick.transport.Transport;
import org.tallystick.transport.TransportException;

/**
 * A candidate's hold on the ports that it will have as a member. It holds them only while it passes every check of that start. So a
 * member that reaches it knows that it could vote, and {@code tally roster enact} counts on nothing less (P8).
 */
final class CandidatePorts implements Acceptor, AutoCloseable {
    /** A member calls about once a second. */
    private static final long CALL_LASTS_NANOS = 10_000_000_000L;

    private final NodeConfig config;
    private final LocalIdentity self;
    private final Transport transport;
    private final LinkLimits limits;
    private final OpenParts ports = new OpenParts();
    private final Map<Integer, Long> calledAtNanos = new ConcurrentHashMap<>();
    private @Nullable NodeEntry held;

    CandidatePorts(NodeConfig config, LocalIdentity self, Transport transport, LinkLimits limits) {
        this.config = config;
        this.self = self;
        this.transport = transport;
        this.limits = limits;
    }

    /**
     * @param approved the change that would give it its seat, if it knows of one
     * @throws ConfigException if it could not vote in that seat. It then holds no port
     */
    void holdFor(@Nullable SeatChange approved) {
        try {
            rehearseTheFirstStart();
            NodeEntry listed =
                    approved == null ? null : approved.nodeIn(config.seat().groupId());
            if (approved == null || listed == null) {
                close();
            } else if (!listed.equals(held)) {
                close();
                requireOwn(approved, listed);
                open(config.listedAs(listed, config.seat()));
                held = listed;
            }
        } catch (ConfigException e) {
            close();
            throw e;
        }
    }

    private void rehearseTheFirstStart() {
        try {
            new FirstStart(config).rehearse();
        } catch (IOException e) {
            throw new ConfigException("This node cannot read its permit or its mark: " + e, e);
        }
    }

    private void requireOwn(SeatChange approved, NodeEntry listed) {
        if (!approved.holder().name().equals(config.memberName())) {
            throw new ConfigException(
                    "The approved seat is for " + approved.holder().name() + ", and " + config.file() + " names "
                            + config.memberName() + ". Set \"member\" there, and start the node again.");
        }
        if (!listed.keys().equals(config.keys().publicKeys())) {
            throw new ConfigException("The approved proposal has another agreement key than " + config.keyFile()
                    + ". Have the seat proposed anew, with the public keys of that file.");
        }
    }

    private void open(NodeConfig listed) {
        Transport share = ports.add(transport.share(), Transport::close);
        try {
            int maxConnections = InboundPeers.maxConnections(config.seat().size());
            ports.add(
                    share.listen(socketAddress(listed.peerListen()), self, limits, maxConnections, this),
                    Listener::close);
        } catch (IOException e) {
            throw new BusyPortException("peers", listed.peerListen(), e);
        }
        try {
            ports.add(new ServerSocket(), CandidatePorts::release).bind(socketAddress(listed.clientListen()));
        } catch (IOException e) {
            throw new BusyPortException("clients", listed.clientListen(), e);
        }
    }

    private static InetSocketAddress socketAddress(Address address) {
        return new InetSocketAddress(address.host(), address.port());
    }

    private static void release(ServerSocket port) {
        try {
            port.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Where the members call it. Null while it holds no port. */
    @Nullable
    Address peerAddress() {
        return held == null ? null : held.peerAddress();
    }

    boolean isReachedByAQuorum() {
        long now = System.nanoTime();
        return held != null
                && calledAtNanos.values().stream()
                                .filter(at -> now - at < CALL_LASTS_NANOS)
                                .count()
                        >= config.seat().quorum();
    }

    @Override
    public void check(RemoteIdentity peer, int lane) throws TransportException {
        if (!(peer instanceof RemoteIdentity.Node node)
                || node.group() != config.seat().groupId()) {
            throw new TransportException(TransportException.Reason.UNREACHABLE, "it has no seat yet.");
        }
    }

    @Override
    public ConnectionHandler accept(Connection connection) {
        calledAtNanos.put(((RemoteIdentity.Node) connection.peer()).member(), System.nanoTime());
        return new ConnectionHandler() {
            @Override
            public void onOpen(Connection opened) {
                // The caller hangs up. One that does not must not keep the others out.
                var _ = opened.loop().schedule(opened::close, CALL_LASTS_NANOS / 1000);
            }

            @Override
            public void onFrame(Connection from, ByteBuffer payload) {
                from.close();
            }

            @Override
            public void onClose(Connection closed, TransportException cause) {}
        };
    }

    @Override
    public void onRefused(String remoteAddress, TransportException cause) {}

    @Override
    public void close() {
        held = null;
        ports.close();
        calledAtNanos.clear();
    }
}
