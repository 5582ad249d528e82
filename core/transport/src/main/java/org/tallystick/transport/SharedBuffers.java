package org.tallystick.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.util.concurrent.FastThreadLocal;
import java.nio.ByteBuffer;
import org.tallystick.ledger.log.Limits;

/**
 * The buffers that all the connections of one thread use in turn. So an idle connection holds none, and the bytes of a
 * frame pass only through memory that is in the processor's cache. Nothing may be left in them between calls.
 */
final class SharedBuffers {
    /** How much one system call reads or writes at most. */
    static final int CHUNK_BYTES = 128 * Limits.KIB;

    /** More than the longest TLS record. */
    static final int RECORD_BYTES = 18 * Limits.KIB;

    /** What a paused connection had read must be kept. Once a thread keeps this much, it reads in small pieces. */
    static final int ROOMY_HELD_BACK_BYTES = 8 * Limits.MIB;

    static final int SMALL_READ_BYTES = 4 * Limits.KIB;

    /** Short turns, so that one busy connection cannot hold up the others on its loop. */
    private static final int READS_PER_TURN = 8;

    private static final FastThreadLocal<SharedBuffers> OF_THREAD = new FastThreadLocal<>() {
        @Override
        protected SharedBuffers initialValue() {
            return new SharedBuffers();
        }
    };

    /** Makes Netty read into {@link #encryptedIn}, leaving room in front for the start of a record that came earlier. */
    static final RecvByteBufAllocator READS = new DefaultMaxMessagesRecvByteBufAllocator(READS_PER_TURN) {
        @Override
        public ExtendedHandle newHandle() {
            return new MaxMessageHandle() {
                @Override
                public ByteBuf allocate(ByteBufAllocator unused) {
                    SharedBuffers bench = current();
                    ByteBuf target =
                            bench.heldBackBytes < ROOMY_HELD_BACK_BYTES ? bench.readTarget : bench.smallReadTarget;
                    return target.setIndex(RECORD_BYTES, RECORD_BYTES);
                }

                @Override
                public int guess() {
                    return CHUNK_BYTES;
                }
            };
        }
    };

    final ByteBuffer encryptedIn = ByteBuffer.allocateDirect(RECORD_BYTES + CHUNK_BYTES);
    final ByteBuffer recordIn = ByteBuffer.allocateDirect(RECORD_BYTES);
    final ByteBuffer plainIn = ByteBuffer.allocate(RECORD_BYTES + CHUNK_BYTES);
    final ByteBuffer recordOut = ByteBuffer.allocateDirect(16 * Limits.KIB);
    final ByteBuffer encryptedOut = ByteBuffer.allocateDirect(RECORD_BYTES + CHUNK_BYTES);
    /** What this thread's paused connections hold together. */
    long heldBackBytes;

    private final ByteBuf readTarget = readTarget(CHUNK_BYTES);
    private final ByteBuf smallReadTarget = readTarget(SMALL_READ_BYTES);

    private SharedBuffers() {}

    private ByteBuf readTarget(int bytes) {
        return Unpooled.unreleasableBuffer(Unpooled.wrappedBuffer(encryptedIn.slice(0, RECORD_BYTES + bytes)));
    }

    static SharedBuffers current() {
        return OF_THREAD.get();
    }
}
