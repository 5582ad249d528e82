package org.tallystick.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import org.tallystick.ledger.log.Limits;

/**
 * How long one connection may keep its loop before the others go first. Turns are short, so that a flood delays the others little.
 * But on a full loop, equal turns would put all the delay on the connection that has the most to bring. So a turn is longer by
 * what the last ones brought that {@linkplain ConnectionHandler#takeUsefulBytes was of use}. Only the loop may use it.
 */
final class ReadTurn extends DefaultMaxMessagesRecvByteBufAllocator {
    private static final long LEAST_NANOS = 500_000;
    private static final int LEAST_READS = 8;

    /** Several times what a byte costs, so that turns grow until they take all that has arrived. */
    private static final long NANOS_PER_USEFUL_BYTE = 16;

    private static final int MAX_USEFUL_BYTES = 3 * Limits.MIB;

    private int usefulBytes;
    private long leftNanos = LEAST_NANOS;

    /** Half of what the turn before had earned still counts, since one that only finishes a read brings little. */
    void begin(long lastUsefulBytes) {
        usefulBytes = (int) Math.min(Math.max(lastUsefulBytes, usefulBytes / 2), MAX_USEFUL_BYTES);
        leftNanos = LEAST_NANOS + NANOS_PER_USEFUL_BYTE * usefulBytes;
    }

    void spend(long nanos) {
        leftNanos -= nanos;
    }

    boolean hasTime() {
        return leftNanos > 0;
    }

    @Override
    public int maxMessagesPerRead() {
        return LEAST_READS + usefulBytes / SharedBuffers.CHUNK_BYTES;
    }

    /** Makes Netty read into the thread's {@link SharedBuffers}. */
    @Override
    public ExtendedHandle newHandle() {
        return new MaxMessageHandle() {
            @Override
            public ByteBuf allocate(ByteBufAllocator unused) {
                return SharedBuffers.current().readTarget();
            }

            @Override
            public int guess() {
                return SharedBuffers.CHUNK_BYTES;
            }
        };
    }
}
