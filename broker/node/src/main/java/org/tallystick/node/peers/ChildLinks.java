package org.tallystick.node.peers;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.tallystick.consensus.env.Tuning;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.consensus.message.ParentQuestion;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.roster.GroupTree;
import org.tallystick.node.work.TaskScheduler;
import org.tallystick.transport.Connection;
import org.tallystick.transport.ConnectionHandler;
import org.tallystick.transport.RemoteIdentity;
import org.tallystick.transport.TransportException;

/** Serves the governance log to this group's children, and to further descendants whose parents are silent. It is the other end of {@link ParentLinks}. */
public final class ChildLinks implements AutoCloseable {
    /** A child gets one answer in this time, so it cannot flood the node. An honest one asks once a heartbeat. */
    private static final long REST_MICROS = Tuning.DEFAULT.heartbeatMicros() / 2;

    /** For each member. That is enough if all of this group's children are down, and a liar cannot bring every node that it has (P9). */
    static final int MAX_FURTHER_DESCENDANTS = GroupTree.MAX_CHILDREN * GroupTree.MAX_CHILDREN;

    private final int group;
    private final Function<ParentQuestion, Optional<HistoryReply>> answers;
    private final TaskScheduler reads = TaskScheduler.forReads("child-reads", 1, "another group");
    private final Map<RemoteIdentity, Connection> connections = new ConcurrentHashMap<>();
    /** By member, the connections of nodes that are not this group's own children, oldest first. */
    private final Map<Integer, ArrayDeque<Connection>> further = new HashMap<>();
    /** A child has one question here at a time, however often it connects. */
    private final Set<RemoteIdentity> busy = ConcurrentHashMap.newKeySet();

    /** @param answers may read the disk */
    public ChildLinks(int group, Function<ParentQuestion, Optional<HistoryReply>> answers, MeterRegistry meters) {
        this.group = group;
        this.answers = answers;
        Gauge.builder("governance.children", connections::size).register(meters);
    }

    /** A child has one connection. The newer wins, because the older may be dead without our knowing. */
    ConnectionHandler accept(Connection connection) {
        Connection older = connections.put(connection.peer(), connection);
        if (older != null) {
            older.close();
        }
        if (connection.peer() instanceof RemoteIdentity.Node node && !GroupTree.isChild(node.group(), group)) {
            makeRoom(node.member(), connection);
        }
        return new Child(connection);
    }

    /** The oldest makes way and dials again, so that all get their turn if there are too many. */
    private synchronized void makeRoom(int member, Connection connection) {
        ArrayDeque<Connection> held = further.computeIfAbsent(member, _ -> new ArrayDeque<>());
        held.removeIf(other -> !other.equals(connections.get(other.peer())));
        held.add(connection);
        if (held.size() > MAX_FURTHER_DESCENDANTS) {
            held.remove().close();
        }
    }

    /** Its state belongs to the connection's loop. */
    private final class Child implements ConnectionHandler {
        private final Connection connection;
        private final WaitingQuestions questions = new WaitingQuestions();
        private boolean isResting;

        Child(Connection connection) {
            this.connection = connection;
        }

        @Override
        public void onFrame(Connection from, ByteBuffer payload) {
            questions.add(ByteReader.decode(payload, ParentQuestion::read));
            connection.setReading(questions.hasRoom());
            if (!isResting) {
                answerAndRest();
            }
        }

        private void answerAndRest() {
            ParentQuestion question = questions.take();
            connection.setReading(true);
            isResting = question != null;
            if (question != null) {
                connection.loop().schedule(this::answerAndRest, REST_MICROS);
                if (connection.isOpen() && connection.queuedBytes() == 0 && busy.add(connection.peer())) {
                    reads.execute(() -> answer(connection, question));
                }
            }
        }

        @Override
        public void onClose(Connection closed, TransportException cause) {
            connections.remove(closed.peer(), closed);
        }
    }

    private void answer(Connection to, ParentQuestion question) {
        try {
            answers.apply(question).ifPresent(to::send);
        } finally {
            busy.remove(to.peer());
        }
    }

    @Override
    public void close() {
        reads.close();
    }
}
