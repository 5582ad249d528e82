package org.tallystick.transport;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.log.Limits;

/** An encoded message. Make one to send the same message on many connections. */
public final class WireFrame {
    static final int LENGTH_BYTES = 4;
    private static final int MAX_KEPT_SCRATCH_BYTES = 4 * Limits.MIB;
    private static final ThreadLocal<ByteWriter> SCRATCH = ThreadLocal.withInitial(ByteWriter::new);

    final byte[] array;
    final int from;
    final int length;
    private final boolean isBorrowed;
    private @Nullable WireFrame copy;

    private WireFrame(byte[] array, int from, int length, boolean isBorrowed) {
        this.array = array;
        this.from = from;
        this.length = length;
        this.isBorrowed = isBorrowed;
    }

    public static WireFrame of(Encodable message) {
        ByteWriter out = SCRATCH.get().clear().put(message);
        if (out.size() > MAX_KEPT_SCRATCH_BYTES) {
            SCRATCH.remove();
        }
        return wrapping(out.toArray());
    }

    /** The array must not change afterwards. */
    public static WireFrame wrapping(byte[] payload) {
        return new WireFrame(payload, 0, payload.length, false);
    }

    /** Appends the message to a buffer that will be written over. */
    static WireFrame borrowing(ByteWriter buffer, Encodable message) {
        int from = buffer.size();
        buffer.put(message);
        return new WireFrame(buffer.array(), from, buffer.size() - from, true);
    }

    /** One that may be kept beyond the present turn of the loop. All the connections that need it share it. */
    WireFrame toKeep() {
        if (!isBorrowed) {
            return this;
        }
        if (copy == null) {
            copy = wrapping(Arrays.copyOfRange(array, from, from + length));
        }
        return copy;
    }

    /** With its length prefix. */
    public int sizeBytes() {
        return LENGTH_BYTES + length;
    }
}
