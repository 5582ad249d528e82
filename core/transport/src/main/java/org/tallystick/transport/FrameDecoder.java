package org.tallystick.transport;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import org.tallystick.ledger.log.Limits;
import org.tallystick.transport.TransportException.Reason;

/**
 * Cuts a byte stream into frames: a u32 length, then that many bytes. Memory is taken as bytes arrive, never on the
 * word of the length, and large unfinished frames draw on a budget that one member's connections share.
 */
final class FrameDecoder {
    /** What each connection may hold without the budget, so that small frames pass even when it is spent. */
    private static final int FREE_BYTES = 32 * Limits.KIB;

    /** Less than this is no sign that a frame is on its way, since a sender could keep that up at no cost. */
    private static final int PROGRESS_BYTES = 8 * Limits.KIB;

    /** What a large frame must grow by between two looks at it. */
    private static final int PACE_BYTES = 128 * Limits.KIB;

    private static final byte[] NOTHING = {};

    interface Sink {
        /** Asked before each frame. */
        int maxFrameBytes();

        /** Returns whether to go on to the next frame. */
        boolean accept(ByteBuffer payload) throws TransportException;

        /** For a frame that was put together in a buffer of its own. */
        default boolean acceptOwned(ByteBuffer payload) throws TransportException {
            return accept(payload);
        }

        /** See {@link ConnectionHandler#reusedBufferBytes}. */
        default int reusedBufferBytes() {
            return 0;
        }
    }

    private final AtomicLong budgetBytes;
    private int lengthBytesRead;
    private int length;
    private byte[] partial = NOTHING;
    private byte[] reused = NOTHING;
    private int filled;
    private int reported;
    private int filledAtLastLook;

    FrameDecoder(AtomicLong budgetBytes) {
        this.budgetBytes = budgetBytes;
    }

    /** Takes all of {@code in}, unless the sink asks to stop. */
    void decode(ByteBuffer in, Sink sink) throws TransportException {
        while (readLength(in, sink)) {
            ByteBuffer payload;
            boolean isOwned = false;
            if (filled == 0 && in.remaining() >= length) {
                payload = in.slice(in.position(), length);
                in.position(in.position() + length);
            } else {
                collect(in);
                if (filled < length) {
                    return;
                }
                payload = ByteBuffer.wrap(partial, 0, length);
                isOwned = partial.length > sink.reusedBufferBytes();
                reused = isOwned ? reused : partial;
            }
            reset();
            if (!(isOwned ? sink.acceptOwned(payload) : sink.accept(payload))) {
                return;
            }
        }
    }

    boolean isWithinFrame() {
        return lengthBytesRead > 0;
    }

    /** Whether the unfinished frame has grown noticeably since this last said so. */
    boolean takeProgress() {
        boolean hasGrown = filled - reported >= PROGRESS_BYTES;
        reported = hasGrown ? filled : reported;
        return hasGrown;
    }

    /** Whether the unfinished frame has grown enough since the last call to be worth its memory. */
    boolean hasKeptPace() {
        int grownBy = filled - filledAtLastLook;
        filledAtLastLook = filled;
        return grownBy >= PACE_BYTES;
    }

    boolean drawsOnBudget() {
        return partial.length > FREE_BYTES;
    }

    /** Forgets any unfinished frame, and gives its memory back. */
    void reset() {
        if (drawsOnBudget()) {
            budgetBytes.addAndGet(charge(partial.length));
        }
        if (partial.length > 0) {
            partial = NOTHING;
        }
        lengthBytesRead = 0;
        length = 0;
        filled = 0;
        reported = 0;
        filledAtLastLook = 0;
    }

    private boolean readLength(ByteBuffer in, Sink sink) throws TransportException {
        for (; lengthBytesRead < WireFrame.LENGTH_BYTES; lengthBytesRead++) {
            if (!in.hasRemaining()) {
                return false;
            }
            length = length << 8 | Byte.toUnsignedInt(in.get());
        }
        if (length < 0 || length > sink.maxFrameBytes()) {
            throw new TransportException(
                    Reason.MALFORMED,
                    "a frame of " + Integer.toUnsignedString(length) + " bytes exceeds the limit of "
                            + sink.maxFrameBytes());
        }
        return true;
    }

    private void collect(ByteBuffer in) throws TransportException {
        int count = Math.min(in.remaining(), length - filled);
        if (filled + count > partial.length) {
            boolean fitsReused = length <= reused.length;
            int capacity = fitsReused ? reused.length : Math.min(length, 4 * (filled + count));
            long extra = charge(capacity) - charge(partial.length);
            if (extra > 0 && budgetBytes.addAndGet(-extra) < 0) {
                budgetBytes.addAndGet(extra);
                throw new TransportException(Reason.OVERLOADED, "too many large frames are arriving at once");
            }
            partial = fitsReused ? reused : Arrays.copyOf(partial, capacity);
        }
        in.get(partial, filled, count);
        filled += count;
    }

    private static long charge(int capacity) {
        return Math.max(0, capacity - FREE_BYTES);
    }
}
