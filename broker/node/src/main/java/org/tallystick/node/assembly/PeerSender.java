package org.tallystick.node.assembly;

import org.tallystick.consensus.message.PeerMessage;

/** Sends to the other members of the group, if it can. Thread-safe, and never blocks. */
public interface PeerSender {
    void send(int member, PeerMessage message);

    /** Sends to every other member. */
    void broadcast(PeerMessage message);
}
