package org.tallystick.transport;

import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.util.concurrent.FastThreadLocal;
import org.tallystick.ledger.log.Limits;

/** Decides how much Netty reads from a socket at a time, which bounds what a paused connection has to keep. */
final class SocketReads extends DefaultMaxMessagesRecvByteBufAllocator {
    static final int CHUNK_BYTES = 128 * Limits.KIB;

    /** Once a thread's paused connections keep this much together, that thread reads in small pieces. */
    static final int ROOMY_HELD_BACK_BYTES = 8 * Limits.MIB;

    private static final int SMALL_READ_BYTES = 4 * Limits.KIB;

    /** Short turns, so that one busy connection cannot hold up the others on its loop. */
    private static final int READS_PER_TURN = 8;

    private static final FastThreadLocal<long[]> HELD_BACK_BYTES = new FastThreadLocal<>() {
        @Override
        protected long[] initialValue() {
            return new long[1];
        }
    };

    private final int readBytes;

    SocketReads(int readBytes) {
        super(READS_PER_TURN);
        this.readBytes = readBytes;
    }

    /** What this thread's paused connections keep together. */
    static long heldBackBytes() {
        return HELD_BACK_BYTES.get()[0];
    }

    static void addHeldBack(int bytes) {
        HELD_BACK_BYTES.get()[0] += bytes;
    }

    @Override
    public ExtendedHandle newHandle() {
        return new MaxMessageHandle() {
            @Override
            public int guess() {
                return heldBackBytes() < ROOMY_HELD_BACK_BYTES ? readBytes : SMALL_READ_BYTES;
            }
        };
    }
}
