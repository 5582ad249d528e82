package org.tallystick.simulator.machine;

import java.util.List;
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

    /** What a client gets instead of this answer. */
    default List<ToClient> tell(ToClient answer) {
        return List.of(answer);
    }

    /** Whether the node's own code is given a client's request. */
    default boolean heeds(ToNode request) {
        return true;
    }
}
