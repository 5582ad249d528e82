package org.tallystick.gateway.wire;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.DecoderException;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.log.Limits;

/** Cuts the stream into requests. Each is copied to the heap, because what is decoded from it points into it. */
final class RequestDecoder extends ByteToMessageDecoder {
    static final int MAX_BYTES = 16 * Limits.MIB;

    private final KafkaConnection connection;
    private int length;

    /** It grows as the bytes come, so that merely announcing a large request takes no memory. */
    private @Nullable ByteBuffer frame;

    RequestDecoder(KafkaConnection connection) {
        this.connection = connection;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
        if (connection.isEnding()) {
            in.skipBytes(in.readableBytes());
            return;
        }
        if (frame == null) {
            if (in.readableBytes() < Integer.BYTES) {
                return;
            }
            length = in.readInt();
            if (length < 0 || length > MAX_BYTES) {
                throw new DecoderException("a request claims to have " + length + " bytes");
            }
            connection.onRequestBegins(length);
            frame = ByteBuffer.allocate(0);
        }
        int count = Math.min(length - frame.position(), in.readableBytes());
        if (count > frame.remaining()) {
            int capacity = Math.min(length, 2 * (frame.position() + count));
            connection.charge(capacity - frame.capacity());
            frame = ByteBuffer.allocate(capacity).put(frame.flip());
        }
        in.readBytes(frame.array(), frame.position(), count);
        if (frame.position(frame.position() + count).position() == length) {
            out.add(frame.flip());
            frame = null;
        } else if (frame.position() >= Short.BYTES && frame.getShort(0) == ApiKeys.PRODUCE.id) {
            connection.onProduceUnfinished(length - frame.position());
        }
    }

    /** Netty's decoder would read on until a request is whole, even if the connection has stopped reading. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        discardSomeReadBytes();
        context.fireChannelReadComplete();
    }
}
