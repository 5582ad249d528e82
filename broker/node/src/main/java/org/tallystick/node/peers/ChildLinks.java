package org.tallystick.node.peers;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import org.tallystick.consensus.catchup.HistoryServer;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.node.work.Statistics;
import org.tallystick.node.work.Threads;
import org.tallystick.node.work.ThrottledWarning;
import org.tallystick.transport.Connection;
import org.tallystick.transport.ConnectionHandler;
import org.tallystick.transport.RemoteIdentity;
import org.tallystick.transport.TransportException;

/** Serves the governance log to the nodes of this group's children. It is the other end of {@link ParentLinks}. */
public final class ChildLinks implements AutoCloseable {
    /** Half the time between an honest child's questions. */
    private static final long REST_MICROS = 50_000;

    private final HistoryServer server;
    private final ScheduledExecutorService reads = Threads.timer("child-reads", 1);
    private final Map<RemoteIdentity, Connection> connections = new ConcurrentHashMap<>();
    /** A child has one question here at a time, however often it connects. */
    private final Set<RemoteIdentity> busy = ConcurrentHashMap.newKeySet();

    private final ThrottledWarning failures = new ThrottledWarning();

    public ChildLinks(HistoryServer server, Statistics statistics) {
        this.server = server;
        statistics.gauge("governance.children", connections::size);
    }

    /** A child has one connection. The newer wins, because the older may be dead without our knowing. */
    ConnectionHandler accept(Connection connection) {
        Connection older = connections.put(connection.peer(), connection);
        if (older != null) {
            older.close();
        }
        return new ConnectionHandler() {
            @Override
            public void onFrame(Connection from, ByteBuffer payload) {
                onQuestion(from, ByteReader.decode(payload, ByteReader::u64));
            }

            @Override
            public void onClose(Connection closed, TransportException cause) {
                connections.remove(closed.peer(), closed);
            }
        };
    }

    private void onQuestion(Connection from, long afterHeight) {
        from.setReading(false);
        from.loop().schedule(() -> from.setReading(true), REST_MICROS);
        if (from.queuedBytes() == 0 && busy.add(from.peer())) {
            reads.execute(() -> answer(from, afterHeight));
        }
    }

    private void answer(Connection to, long afterHeight) {
        try {
            server.governanceAfter(afterHeight).ifPresent(to::send);
        } catch (RuntimeException e) {
            failures.warn("A read of the governance log for another group failed.", e);
        } finally {
            busy.remove(to.peer());
        }
    }

    @Override
    public void close() {
        reads.close();
    }
}
