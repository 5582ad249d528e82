package org.tallystick.consensus.core;

/**
 * The number of members has changed, and the replica's quorums and tables are of the number before. It ends the turn as a crash would,
 * so nothing more is counted, stored or signed. The new roster is on the disk, and the node starts again from that.
 */
public final class ResizedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    ResizedException() {
        super("the number of members has changed", null, false, false);
    }
}
