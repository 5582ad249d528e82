package org.tallystick.transport;

import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.roster.Address;
import org.tallystick.transport.TransportException.Reason;

/**
 * A listening port. It holds a bounded number of sockets, so the process never runs out of files. Anyone can open a
 * socket, so those that have not proved who they are make way for newer ones: the oldest of the origin with the most.
 * The origins of other nodes go last, or a flood from very many addresses would push out every handshake before it had ended.
 */
public final class Listener implements AutoCloseable {
    /** Sockets beyond the limit, kept just long enough to tell their owners why they are refused. */
    public static final int SPARE_SOCKETS = 128;

    private final int maxConnections;
    private final UnauthenticatedSockets<Connection> greeting = new UnauthenticatedSockets<>();
    private final Set<Connection> open = new HashSet<>();
    /** By a node's address in the roster, and by the node itself for where it last called from. */
    private final Map<Object, SourceAddress> expected = new HashMap<>();

    private @Nullable Channel channel;

    Listener(int maxConnections) {
        this.maxConnections = maxConnections;
    }

    public synchronized int port() {
        return ((InetSocketAddress) Objects.requireNonNull(channel).localAddress()).getPort();
    }

    /** A node that listens at this address is likely to call from there too. */
    public void expectCallsFrom(Address address, Loop loop) {
        loop.execute(() -> Resolver.SYSTEM.resolve(address, loop, resolved -> {
            if (!resolved.isUnresolved()) {
                expect(address, SourceAddress.of(resolved));
            }
        }));
    }

    private synchronized void expect(Object node, SourceAddress source) {
        expected.put(node, source);
    }

    /** Stops listening, and closes the connections. */
    @Override
    public synchronized void close() {
        if (channel != null && channel.isOpen()) {
            channel.close();
        }
        greeting.all().forEach(Connection::close);
        open.forEach(Connection::close);
    }

    synchronized void bound(Channel listening) {
        channel = listening;
    }

    synchronized void arrive(Connection connection) {
        if (greeting.all().size() + open.size() >= maxConnections + SPARE_SOCKETS) {
            Connection oldest = greeting.evict();
            oldest.loop()
                    .execute(() -> oldest.fail(
                            new TransportException(Reason.OVERLOADED, "too many handshakes are under way")));
        }
        SourceAddress source = connection.origin();
        greeting.add(source, expected.containsValue(source), connection);
    }

    synchronized void admit(Connection connection, RemoteIdentity peer) throws TransportException {
        if (open.size() >= maxConnections || !greeting.remove(connection)) {
            throw new TransportException(
                    Reason.OVERLOADED,
                    "the node already holds its limit of " + maxConnections
                            + " connections. Use another member's node.");
        }
        open.add(connection);
        if (peer instanceof RemoteIdentity.Node) {
            expect(peer, connection.origin());
        }
    }

    synchronized void leave(Connection connection) {
        greeting.remove(connection);
        open.remove(connection);
    }
}
