package org.tallystick.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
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

    private static final FastThreadLocal<SharedBuffers> OF_THREAD = new FastThreadLocal<>() {
        @Override
        protected SharedBuffers initialValue() {
            return new SharedBuffers();
        }
    };

    final ByteBuffer encryptedIn = ByteBuffer.allocateDirect(RECORD_BYTES + CHUNK_BYTES);
    final ByteBuffer recordIn = ByteBuffer.allocateDirect(RECORD_BYTES);
    final ByteBuffer plainIn = ByteBuffer.allocate(RECORD_BYTES + CHUNK_BYTES);
    final ByteBuffer recordOut = ByteBuffer.allocateDirect(16 * Limits.KIB);
    final ByteBuffer encryptedOut = ByteBuffer.allocateDirect(RECORD_BYTES + CHUNK_BYTES);
    /** What this thread's paused connections hold together. */
    long heldBackBytes;

    private final ByteBuf readTarget = target(CHUNK_BYTES);
    private final ByteBuf smallReadTarget = target(SMALL_READ_BYTES);

    private SharedBuffers() {}

    /** Where Netty is to read: {@link #encryptedIn}, with room in front for the start of a record that came earlier. */
    ByteBuf readTarget() {
        return (heldBackBytes < ROOMY_HELD_BACK_BYTES ? readTarget : smallReadTarget)
                .setIndex(RECORD_BYTES, RECORD_BYTES);
    }

    private ByteBuf target(int bytes) {
        return Unpooled.unreleasableBuffer(Unpooled.wrappedBuffer(encryptedIn.slice(0, RECORD_BYTES + bytes)));
    }

    static SharedBuffers current() {
        return OF_THREAD.get();
    }
}
