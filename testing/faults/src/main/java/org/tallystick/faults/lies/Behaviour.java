package org.tallystick.faults.lies;

import java.util.List;
import java.util.function.Consumer;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** Stands between a node's honest code and the outside. This is the only place where a member can be made to lie. */
public interface Behaviour {
    Behaviour HONEST = new Behaviour() {};

    /** What a peer gets instead of this message. */
    default List<PeerMessage> say(int peer, PeerMessage message) {
        return List.of(message);
    }

    /** What the node's own replica is given instead of this message. */
    default List<PeerMessage> hear(int peer, PeerMessage message) {
        return List.of(message);
    }

    /**
     * Returns what {@link #tell} and {@link #heed} are called on for one client's connection.
     *
     * @param client sends straight to that client
     */
    default Behaviour towards(Consumer<ToClient> client) {
        return this;
    }

    /** What a client gets instead of this answer. */
    default List<ToClient> tell(ToClient answer) {
        return List.of(answer);
    }

    /** What the node's own code is given instead of a client's request. */
    default List<ToNode> heed(ToNode request) {
        return List.of(request);
    }
}
