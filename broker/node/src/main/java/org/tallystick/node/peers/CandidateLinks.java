package org.tallystick.node.peers;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.tallystick.consensus.joining.CandidateAnswer;
import org.tallystick.consensus.joining.CandidateQuestion;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.node.assembly.CandidateServer;
import org.tallystick.node.work.TaskScheduler;
import org.tallystick.transport.Connection;
import org.tallystick.transport.ConnectionHandler;
import org.tallystick.transport.RemoteIdentity;
import org.tallystick.transport.TransportException;

/**
 * The member's end of a future member's connection. One answer is in the making at a time, and a rest as long follows it. So like a
 * peer that catches up, a candidate gets half a thread at most (P9).
 */
public final class CandidateLinks implements AutoCloseable {
    private final Seat seat;
    private final CandidateServer server;
    private final TaskScheduler reads = TaskScheduler.forReads("candidate-reads", 1, "a future member");
    private final Map<RemoteIdentity, Connection> connections = new ConcurrentHashMap<>();
    private final Set<RemoteIdentity> busy = ConcurrentHashMap.newKeySet();

    public CandidateLinks(Seat seat, CandidateServer server) {
        this.seat = seat;
        this.server = server;
    }

    /** One that has its seat by now is let in to be told so. */
    void check(RemoteIdentity.FutureNode peer) throws TransportException {
        boolean isSeated = seat.group().nodes().stream()
                .anyMatch(node -> node.keys().signing().equals(peer.key()));
        if (peer.group() != seat.groupId() || !(isSeated || server.admits(peer.key()))) {
            throw new TransportException(
                    TransportException.Reason.UNKNOWN_KEY,
                    "no approved proposal gives this key a seat in group " + seat.groupId() + ".");
        }
    }

    /** The newer connection wins, because the older may be dead without our knowing. */
    ConnectionHandler accept(Connection connection, RemoteIdentity.FutureNode peer) {
        Connection older = connections.put(peer, connection);
        if (older != null) {
            older.close();
        }
        return new ConnectionHandler() {
            @Override
            public void onFrame(Connection from, ByteBuffer payload) {
                CandidateQuestion question = ByteReader.decode(payload, CandidateQuestion::read);
                if (from.queuedBytes() == 0 && busy.add(peer)) {
                    reads.execute(() -> answer(from, peer, question));
                } else {
                    from.close();
                }
            }

            @Override
            public void onClose(Connection closed, TransportException cause) {
                connections.remove(peer, closed);
            }
        };
    }

    private void answer(Connection to, RemoteIdentity.FutureNode peer, CandidateQuestion question) {
        long startNanos = System.nanoTime();
        Optional<CandidateAnswer> answer = Optional.empty();
        try {
            answer = server.answer(peer.key(), question);
        } finally {
            Optional<CandidateAnswer> made = answer;
            reads.after((System.nanoTime() - startNanos) / 1000, () -> {
                busy.remove(peer);
                made.ifPresentOrElse(to::send, to::close);
            });
        }
    }

    @Override
    public void close() {
        reads.close();
    }
}
