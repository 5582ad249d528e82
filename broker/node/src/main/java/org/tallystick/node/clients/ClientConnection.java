package org.tallystick.node.clients;

import java.nio.ByteBuffer;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.log.FormatLevel;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;
import org.tallystick.serving.ClientLink;
import org.tallystick.serving.NodeDurations;
import org.tallystick.serving.Reply;
import org.tallystick.serving.Session;
import org.tallystick.serving.Shard;
import org.tallystick.transport.Connection;
import org.tallystick.transport.ConnectionHandler;
import org.tallystick.transport.RemoteIdentity;
import org.tallystick.transport.TransportException;
import org.tallystick.transport.TransportException.Reason;
import org.tallystick.transport.WireFrame;

/** Joins one app's connection to its session. Runs on the connection's loop. */
final class ClientConnection implements ConnectionHandler {
    /** A client believes no node's word, so a revoked app gets this long to read its revocation in the governance log. */
    private static final long REVOKED_STAY_MICROS = NodeDurations.GIVE_UP_MICROS;

    private final ClientPort port;
    private final Connection connection;
    private final AppId app;
    private final Session session;
    private final Consumer<ToNode> requests;
    /** The share that it counts against, if any. */
    private ConnectionQuotas.@Nullable Kind counted;

    private @Nullable Future<?> closing;
    private boolean isToldTheLevel;

    ClientConnection(ClientPort port, Connection connection, Shard shard) {
        this.port = port;
        this.connection = connection;
        app = ((RemoteIdentity.App) connection.peer()).credential().app();
        var link = new Link(port, connection, app, () -> count(true));
        session = shard.open(app, link);
        requests = port.interceptors.fromClient(app, this::serve, link.network);
        countIfOlder(1);
        count(session.isRevoked());
    }

    private void countIfOlder(int change) {
        if (connection.level() < FormatLevel.LATEST) {
            port.olderClients.add(change);
        }
    }

    /** Handshakes that end together may all have passed the port's check, so it is only here that a share is taken. */
    private void count(boolean isRevoked) {
        release();
        ConnectionQuotas.Kind kind = ConnectionQuotas.Kind.of(app, isRevoked);
        if (!port.shares.tryTake(app, kind)) {
            connection.loop().execute(connection::close);
            return;
        }
        counted = kind;
        if (isRevoked) {
            closing = connection.loop().schedule(connection::close, REVOKED_STAY_MICROS);
        }
    }

    private void release() {
        if (counted != null) {
            port.shares.release(app, counted);
            counted = null;
        }
        if (closing != null) {
            closing.cancel(false);
        }
    }

    @Override
    public void onFrame(Connection from, ByteBuffer payload) {
        port.bytesReceived.increment(payload.remaining());
        ToNode request = ByteReader.decode(payload, ToNode::read);
        // An older library could verify no new batch. It would send again what is logged, and see no messages.
        if (connection.level() >= port.level() || request instanceof ToNode.StatusQuery) {
            requests.accept(request);
        } else if (!isToldTheLevel) {
            isToldTheLevel = true;
            String why = "its library reads format levels up to " + connection.level()
                    + ", and the exchange is at level " + port.level() + ". Upgrade it.";
            port.dropped.record("Refused app " + app.name(), new TransportException(Reason.WRONG_VERSION, why));
            connection.send(ToClient.Deliver.statingOnly(port.level()));
        }
    }

    @Override
    public void onWritable(Connection writable) {
        session.onWritable();
    }

    @Override
    public void onClose(Connection closed, TransportException cause) {
        session.onClosed();
        countIfOlder(-1);
        release();
        port.dropped.record("Dropped app " + app.name(), cause);
    }

    private void serve(ToNode request) {
        if (connection.loop().isCurrentThread()) {
            session.onRequest(request);
        } else {
            connection.loop().execute(() -> session.onRequest(request));
        }
    }

    private static final class Link implements ClientLink {
        private final ClientPort port;
        private final Connection connection;
        private final AppId app;
        private final Consumer<ToClient> network;
        private final Consumer<ToClient> wired;
        private final Runnable whenRevoked;

        Link(ClientPort port, Connection connection, AppId app, Runnable whenRevoked) {
            this.whenRevoked = whenRevoked;
            this.port = port;
            this.connection = connection;
            this.app = app;
            network = message -> port.bytesSent.increment(connection.sendAndMeasure(message));
            wired = port.interceptors.toClient(app, network);
        }

        @Override
        public void send(Reply reply) {
            if (!wired.equals(network)) {
                reply.messages().forEach(wired);
            } else if (reply.isWorthSharing()) {
                write(WireFrame.wrapping(reply.bytes()));
            } else {
                port.bytesSent.increment(connection.sendAndMeasure(reply));
            }
        }

        @Override
        public int level() {
            return connection.level();
        }

        /** The connection writes what was queued as soon as its loop is free. */
        @Override
        public void flush() {}

        @Override
        public boolean isWritable() {
            return connection.isWritable();
        }

        @Override
        public void setPaused(boolean pauses) {
            connection.setReading(!pauses);
        }

        @Override
        public void onRevoked() {
            whenRevoked.run();
        }

        @Override
        public void close(String reason) {
            port.dropped.record("Dropped app " + app.name(), new TransportException(Reason.OVERLOADED, reason));
            connection.close();
        }

        private void write(WireFrame frame) {
            if (connection.send(frame)) {
                port.bytesSent.increment(frame.sizeBytes());
            }
        }
    }
}
