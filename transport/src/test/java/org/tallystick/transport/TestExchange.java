package org.tallystick.transport;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.roster.Address;
import org.tallystick.ledger.roster.Group;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.NodeEntry;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.transport.config.ClientProfile;

/** A roster of four with all its secrets, and two ends that record what happens to them. */
final class TestExchange {
    static final RemoteIdentity.Node NODE = new RemoteIdentity.Node(0, 0);

    final Roster roster;
    private final List<PrivateKeys> nodeKeys = new ArrayList<>();
    private final List<SigningKey> authorities = new ArrayList<>();

    TestExchange(long seed) {
        var random = new Random(seed);
        var members = new ArrayList<Member>();
        var nodes = new ArrayList<NodeEntry>();
        for (int i = 0; i < 4; i++) {
            nodeKeys.add(PrivateKeys.generate(random));
            authorities.add(SigningKey.generate(random));
            members.add(new Member("member-" + i, authorities.get(i).verifyingKey()));
            nodes.add(new NodeEntry(
                    nodeKeys.get(i).publicKeys(), new Address("localhost", 1), new Address("localhost", 2)));
        }
        roster = Roster.founding("test", members, List.of(new Group(nodes)));
    }

    SigningKey nodeKey(int member) {
        return nodeKeys.get(member).signing();
    }

    SigningKey authority(int member) {
        return authorities.get(member);
    }

    LocalIdentity node(int member) {
        return LocalIdentity.ofNode(roster, 0, member, nodeKey(member));
    }

    ClientProfile app(String name) {
        return ClientProfile.issue(roster, 1, authority(1), name);
    }

    static <T> T next(BlockingQueue<T> queue) throws InterruptedException {
        return Objects.requireNonNull(queue.poll(30, TimeUnit.SECONDS), "nothing happened");
    }

    /** One end of a connection. */
    static class End implements ConnectionHandler {
        final CompletableFuture<Connection> opened = new CompletableFuture<>();
        final CompletableFuture<TransportException> closed = new CompletableFuture<>();
        final BlockingQueue<byte[]> frames = new LinkedBlockingQueue<>();
        final BlockingQueue<Boolean> writable = new LinkedBlockingQueue<>();

        Connection connection() throws Exception {
            return opened.get(30, TimeUnit.SECONDS);
        }

        TransportException cause() throws Exception {
            return closed.get(30, TimeUnit.SECONDS);
        }

        @Override
        public void onOpen(Connection connection) {
            opened.complete(connection);
        }

        @Override
        public void onFrame(Connection connection, ByteBuffer payload) {
            frames.add(new ByteReader(payload).raw(payload.remaining()));
        }

        @Override
        public void onWritable(Connection connection) {
            writable.add(true);
        }

        @Override
        public void onClose(Connection connection, TransportException cause) {
            // In this order, because a test that has seen the close then looks at the other.
            opened.completeExceptionally(cause);
            closed.complete(cause);
        }
    }

    /** Accepts anyone genuine, and moves each connection to the transport's last loop. */
    static class Server implements Acceptor {
        final BlockingQueue<End> accepted = new LinkedBlockingQueue<>();
        final BlockingQueue<TransportException> refused = new LinkedBlockingQueue<>();
        final Listener listener;
        final Loop home;

        Server(Transport transport, LocalIdentity self, LinkLimits limits, int maxConnections) throws IOException {
            home = transport.loops().get(transport.loops().size() - 1);
            listener = transport.listen(
                    new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), self, limits, maxConnections, this);
        }

        Address address() {
            return new Address("127.0.0.1", listener.port());
        }

        End newEnd() {
            return new End();
        }

        @Override
        public void check(RemoteIdentity remoteIdentity, int lane) {}

        @Override
        public Loop loopFor(RemoteIdentity remoteIdentity, int lane, Loop present) {
            return home;
        }

        @Override
        public ConnectionHandler accept(Connection connection) {
            End end = newEnd();
            accepted.add(end);
            return end;
        }

        @Override
        public void onRefused(String remoteAddress, TransportException cause) {
            refused.add(cause);
        }
    }
}
