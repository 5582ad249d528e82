package org.tallystick.node.peers;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.tallystick.consensus.joining.CandidateQuestion;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.node.assembly.CandidateServer;
import org.tallystick.node.assembly.Platform;
import org.tallystick.transport.Connection;
import org.tallystick.transport.ConnectionHandler;
import org.tallystick.transport.LocalIdentity;
import org.tallystick.transport.RemoteIdentity;
import org.tallystick.transport.TransportException;

/** The member's end of a future member's connection. */
public final class CandidateLinks {
    private final Seat seat;
    private final CandidateServer server;
    private final CandidateReads reads;
    private final CandidateCalls calls;
    private final Map<RemoteIdentity, Connection> connections = new ConcurrentHashMap<>();

    public CandidateLinks(Seat seat, CandidateServer server, Platform platform, LocalIdentity self, PeerLoops loops) {
        this.seat = seat;
        this.server = server;
        reads = new CandidateReads(platform);
        calls = new CandidateCalls(server, self, loops.forHandshakes());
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
                if (from.queuedBytes() > 0) {
                    from.close();
                    return;
                }
                reads.answer(
                        peer,
                        () -> server.answer(peer.key(), question),
                        answer -> answer.ifPresentOrElse(from::send, from::close));
                if (question.isCaughtUp()) {
                    calls.callIfDue(peer);
                }
            }

            @Override
            public void onClose(Connection closed, TransportException cause) {
                connections.remove(peer, closed);
            }
        };
    }
}
