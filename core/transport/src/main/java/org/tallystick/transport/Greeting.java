package org.tallystick.transport;

import java.nio.ByteBuffer;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.trust.LatestRoster;
import org.tallystick.transport.TransportException.Reason;

/**
 * What follows the TLS handshake. Each end has by then checked whose key the other holds. The caller sends its lane
 * and epoch, and the listener answers with the later changes of the roster, then a welcome or the reason for refusing.
 */
interface Greeting {
    int MAX_FRAME_BYTES = 1024;

    /** The other end has proved to be {@code peer}. */
    void onIdentified(Connection connection, RemoteIdentity peer) throws TransportException;

    /** The other end's first frame. Opens the connection, or throws. */
    void onFirstFrame(Connection connection, RemoteIdentity peer, ByteBuffer payload) throws TransportException;

    /** This end is about to close a connection that has finished its TLS handshake but not opened. */
    default void onRefusing(Connection connection, TransportException cause) {}

    /** The connection ended without having opened. */
    void onFailed(Connection connection, TransportException cause);

    private static void sendAtOnce(Connection connection, Encodable message) {
        connection.enqueue(WireFrame.of(message));
        connection.loop().sendQueue.flush();
    }

    /** The side that connects. */
    record Caller(LatestRoster rosters, ExpectedPeer expected, int lane, ConnectionHandler handler)
            implements Greeting {
        @Override
        public void onIdentified(Connection connection, RemoteIdentity peer) throws TransportException {
            Roster roster = rosters.get();
            if (!expected.is(peer, roster)) {
                throw new TransportException(
                        Reason.WRONG_PEER,
                        IdentityClaim.describe(peer, roster) + " answered instead of " + expected.describe(roster));
            }
            sendAtOnce(connection, out -> out.u8(lane).u32(roster.epoch()));
        }

        @Override
        public void onFirstFrame(Connection connection, RemoteIdentity peer, ByteBuffer payload)
                throws TransportException {
            var in = new ByteReader(payload);
            if (!in.bool()) {
                Reason reason = in.oneOf(Reason.values());
                // The text is a possible liar's, and will reach a log or a terminal.
                String text = in.string(MAX_FRAME_BYTES).replaceAll("[^ -~]", "?");
                throw new TransportException(
                        reason == Reason.CLOSED ? Reason.UNREACHABLE : reason,
                        IdentityClaim.describe(peer, rosters.get()) + " refused the connection: " + text);
            }
            connection.news().onPeersEpoch(in.u32());
            connection.open(peer, lane, opened -> handler);
        }

        @Override
        public void onFailed(Connection connection, TransportException cause) {
            handler.onClose(connection, cause);
        }
    }

    /** The side that listens. */
    record Callee(Acceptor acceptor, Listener listener) implements Greeting {
        @Override
        public void onIdentified(Connection connection, RemoteIdentity peer) {}

        @Override
        public void onFirstFrame(Connection connection, RemoteIdentity peer, ByteBuffer payload)
                throws TransportException {
            RosterSync news = connection.news();
            int lane = ByteReader.decode(payload, in -> {
                int chosen = in.u8();
                news.onPeersEpoch(in.u32());
                return chosen;
            });
            if (!news.isPeerCurrent()) {
                news.tell(connection);
            }
            acceptor.check(peer, lane);
            listener.admit(connection, peer);
            connection.moveTo(acceptor.loopFor(peer, lane, connection.loop()), () -> {
                int epoch = news.roster().epoch();
                if (connection.tellNews()) {
                    sendAtOnce(connection, out -> out.bool(true).u32(epoch));
                    connection.open(peer, lane, acceptor::accept);
                }
            });
        }

        @Override
        public void onRefusing(Connection connection, TransportException cause) {
            sendAtOnce(
                    connection,
                    out -> out.bool(false).u8(cause.reason().ordinal()).string(String.valueOf(cause.getMessage())));
        }

        @Override
        public void onFailed(Connection connection, TransportException cause) {
            acceptor.onRefused(connection.remoteAddress(), cause);
        }
    }
}
