package org.tallystick.client.engine.route;

import org.tallystick.config.MirrorAddress;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** How the engine reaches nodes. No method may block or call back into the engine. */
public interface Network {
    /** Starts to connect. The engine sends nothing until the node's first message arrives. */
    Connection connect(int group, int member, Receiver receiver);

    /** The same for one of the mirrors that the client's identity names. */
    default Connection connect(MirrorAddress mirror, Receiver receiver) {
        throw new IllegalStateException("This network reaches no mirrors");
    }

    /** A later roster if a connection has brought proof of one. It has before any message that rests on it. */
    default Roster latest(Roster known) {
        return known;
    }

    /** The governance log has added groups, which the engine may now connect to. */
    default void rosterGrew(Roster roster) {}

    /** Carries messages in order, or breaks. */
    interface Connection {
        void send(ToNode message);

        /** What has been sent, and still waits in this process. It is the engine that bounds it. */
        default long queuedBytes() {
            return 0;
        }

        /** The engine ignores whatever the receiver is told after this. */
        void close();
    }

    /** The engine's end of a connection. Each call is an input of the engine's present turn. */
    interface Receiver {
        void onMessage(ToClient message);

        /** Some further kibibytes of a message have arrived, but not its end. */
        default void onPartOfMessage() {}

        /** The size of the batches from this connection that were verified, and new to a subscriber, since the last call. */
        default long takeAcceptedBytes() {
            return 0;
        }

        /** The node, whose key was proven, sent bytes that do not decode. */
        void onMalformed(String problem);

        /** The connection could not be made, or is gone. */
        void onClosed(String reason);

        /** The connection is of no use, because the node's release and this one share no format level. */
        default void onOtherRelease(String reason) {
            onClosed(reason);
        }

        /** Nothing listens at the node's address, so the attempt has cost it nothing. */
        default void onRefused(String reason) {
            onClosed(reason);
        }
    }
}
