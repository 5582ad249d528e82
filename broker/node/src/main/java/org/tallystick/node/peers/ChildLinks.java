package org.tallystick.node.peers;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.tallystick.consensus.env.Tuning;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.node.assembly.NodeAssembly;
import org.tallystick.node.work.TaskScheduler;
import org.tallystick.transport.Connection;
import org.tallystick.transport.ConnectionHandler;
import org.tallystick.transport.RemoteIdentity;
import org.tallystick.transport.TransportException;

/** Serves the governance log to the nodes of this group's children. It is the other end of {@link ParentLinks}. */
public final class ChildLinks implements AutoCloseable {
    /** A child is not read for this long after each question, so it cannot flood the node. An honest one asks once a heartbeat. */
    private static final long REST_MICROS = Tuning.DEFAULT.heartbeatMicros() / 2;

    private record Question(long afterHeight, long stamp) {}

    private final NodeAssembly node;
    private final TaskScheduler reads = TaskScheduler.forReads("child-reads", 1, "another group");
    private final Map<RemoteIdentity, Connection> connections = new ConcurrentHashMap<>();
    /** A child has one question here at a time, however often it connects. */
    private final Set<RemoteIdentity> busy = ConcurrentHashMap.newKeySet();

    public ChildLinks(NodeAssembly node, MeterRegistry meters) {
        this.node = node;
        Gauge.builder("governance.children", connections::size).register(meters);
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
                onQuestion(from, ByteReader.decode(payload, in -> new Question(in.u64(), in.u64())));
            }

            @Override
            public void onClose(Connection closed, TransportException cause) {
                connections.remove(closed.peer(), closed);
            }
        };
    }

    private void onQuestion(Connection from, Question question) {
        from.setReading(false);
        from.loop().schedule(() -> from.setReading(true), REST_MICROS);
        if (from.queuedBytes() == 0 && busy.add(from.peer())) {
            reads.execute(() -> answer(from, question));
        }
    }

    private void answer(Connection to, Question question) {
        try {
            node.answerChild(question.afterHeight(), question.stamp()).ifPresent(to::send);
        } finally {
            busy.remove(to.peer());
        }
    }

    @Override
    public void close() {
        reads.close();
    }
}
