package org.tallystick.gateway.wire;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.DecoderException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.tallystick.ledger.log.Limits;

/** Cuts the stream into requests. Each is copied to the heap, because what is decoded from it points into it. */
final class Frames extends ByteToMessageDecoder {
    static final int MAX_BYTES = 16 * Limits.MIB;
    static final int MAX_BYTES_BEFORE_LOGIN = 16 * Limits.KIB;

    private final BooleanSupplier isLoggedIn;

    Frames(BooleanSupplier isLoggedIn) {
        this.isLoggedIn = isLoggedIn;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
        if (in.readableBytes() < Integer.BYTES) {
            return;
        }
        int length = in.getInt(in.readerIndex());
        if (length < 0 || length > (isLoggedIn.getAsBoolean() ? MAX_BYTES : MAX_BYTES_BEFORE_LOGIN)) {
            in.skipBytes(in.readableBytes());
            throw new DecoderException("a request claims to have " + length + " bytes");
        }
        if (in.readableBytes() >= Integer.BYTES + length) {
            byte[] frame = new byte[length];
            in.skipBytes(Integer.BYTES).readBytes(frame);
            out.add(ByteBuffer.wrap(frame));
        }
    }
}
