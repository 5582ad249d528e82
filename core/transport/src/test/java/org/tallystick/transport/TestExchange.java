package org.tallystick.transport;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.tallystick.config.TestRoster;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.roster.Address;

/** A roster of four with all its secrets, and two ends that record what happens to them. */
final class TestExchange extends TestRoster {
    static final RemoteIdentity.Node NODE = new RemoteIdentity.Node(0, 0);

    TestExchange(long seed) {
        super(seed);
    }

    LocalIdentity node(int member) {
        return LocalIdentity.ofNode(roster, 0, member, nodeKey(member));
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
        public void check(RemoteIdentity peer, int lane) {}

        @Override
        public Loop loopFor(RemoteIdentity peer, int lane, Loop present) {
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
