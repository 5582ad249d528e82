package org.tallystick.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Stands in front of TLS until a caller's handshake is over, and passes the caller's bytes on only when the {@link
 * HandshakeScheduler} has time for them. The socket is still read meanwhile, so a caller that hangs up costs no cryptography.
 */
final class HandshakeGate extends ChannelInboundHandlerAdapter {
    /** Twice the longest certificate that is accepted. */
    private static final int MAX_WAITING_BYTES = 8192;

    private final Connection connection;
    private @Nullable ByteBuf waiting;
    private boolean hasBegun;

    HandshakeGate(Connection connection) {
        this.connection = connection;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) throws SSLException {
        var bytes = (ByteBuf) message;
        HandshakeScheduler turns = connection.loop().handshakes;
        if (waiting == null && turns.hasTimeNow()) {
            turns.run(() -> step(context, bytes));
            return;
        }
        if (waiting == null) {
            // A copy, because the buffer that was read into is far larger than a handshake.
            ByteBuf copy = Unpooled.buffer(0, MAX_WAITING_BYTES);
            waiting = copy;
            turns.await(connection.origin(), hasBegun, () -> step(context, copy));
        }
        try {
            if (bytes.readableBytes() > waiting.maxWritableBytes()) {
                throw new SSLException("the handshake is too long");
            }
            waiting.writeBytes(bytes);
        } finally {
            bytes.release();
        }
    }

    private void step(ChannelHandlerContext context, ByteBuf bytes) {
        waiting = null;
        hasBegun = true;
        if (connection.closeCause() == null && connection.channel.isActive()) {
            context.fireChannelRead(bytes).fireChannelReadComplete();
        } else {
            bytes.release();
        }
    }
}
