package org.tallystick.node.peers;

import org.tallystick.consensus.message.PeerMessage;

/** Takes messages whose sender the link has authenticated. Thread-safe, and never blocks. */
@FunctionalInterface
public interface PeerReceiver {
    void receive(int sender, PeerMessage message);
}
