package org.tallystick.transport;

import java.time.Duration;
import org.tallystick.ledger.log.Limits;

/**
 * The bounds of one connection.
 *
 * @param maxInboundFrameBytes a longer frame ends the connection
 * @param writableBytes the connection is writable while no more than this waits to be sent
 * @param maxQueuedBytes frames are dropped while more than this waits to be sent
 * @param handshakeTimeout from the first attempt to connect until the greeting is over
 */
public record LinkLimits(int maxInboundFrameBytes, int writableBytes, int maxQueuedBytes, Duration handshakeTimeout) {
    /** For a client's end of its connection to a node. */
    public static final LinkLimits CLIENT =
            new LinkLimits(Limits.MAX_FRAME_BYTES, Limits.MIB, 64 * Limits.MIB, Duration.ofSeconds(10));

    public LinkLimits withMaxQueuedBytes(int bytes) {
        return new LinkLimits(maxInboundFrameBytes, writableBytes, bytes, handshakeTimeout);
    }

    public LinkLimits withHandshakeTimeout(Duration timeout) {
        return new LinkLimits(maxInboundFrameBytes, writableBytes, maxQueuedBytes, timeout);
    }
}
