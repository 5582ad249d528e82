package org.tallystick.node;

import java.time.InstantSource;
import org.tallystick.node.assembly.PeerSender;
import org.tallystick.node.clients.ClientInterceptors;
import org.tallystick.node.peers.PeerReceiver;
import org.tallystick.storage.StoreOptions;
import org.tallystick.storage.device.Disk;

/**
 * Where a node's parts meet its network, disk and clock. The shipped node uses {@link #DIRECT}; tests put their own parts in
 * between. Every sink handed out here may be kept and called from any thread, and every sink returned must allow that
 * too, and must not block.
 */
public interface Interceptors extends ClientInterceptors {
    Interceptors DIRECT = new Interceptors() {};

    default Disk disk(Disk real) {
        return real;
    }

    /** Returns what the replica reads the date from. */
    default InstantSource clock(InstantSource real) {
        return real;
    }

    /** Smaller ones let a test fill a disk with little data. */
    default StoreOptions storeSizes() {
        return StoreOptions.DEFAULT;
    }

    /** Returns what the node sends through. */
    default PeerSender toPeers(PeerSender network) {
        return network;
    }

    /** Returns what is given each decoded message, before it is inspected. */
    default PeerReceiver fromPeers(PeerReceiver node) {
        return node;
    }
}
