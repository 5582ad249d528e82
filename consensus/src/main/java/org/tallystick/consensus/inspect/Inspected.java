package org.tallystick.consensus.inspect;

import java.util.BitSet;
import org.tallystick.consensus.message.PeerMessage;

/** A peer's message that has passed every check that needs no state. Only the {@link Inspector} makes one. */
public final class Inspected {
    private final int sender;
    private final PeerMessage message;
    private final BitSet admitted;

    Inspected(int sender, PeerMessage message, BitSet admitted) {
        this.sender = sender;
        this.message = message;
        this.admitted = admitted;
    }

    public int sender() {
        return sender;
    }

    public PeerMessage message() {
        return message;
    }

    /** For a proposal: the entries whose slices all come from their publishers. */
    public BitSet admitted() {
        return admitted;
    }
}
