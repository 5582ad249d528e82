package org.tallystick.transport;

import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.log.Limits;

/** An encoded message. Make one to send the same message on many connections. */
public final class Frame {
    static final int LENGTH_BYTES = 4;
    private static final int MAX_KEPT_SCRATCH_BYTES = 4 * Limits.MIB;
    private static final ThreadLocal<ByteWriter> SCRATCH = ThreadLocal.withInitial(ByteWriter::new);

    final byte[] payload;

    private Frame(byte[] payload) {
        this.payload = payload;
    }

    public static Frame of(Encodable message) {
        ByteWriter out = SCRATCH.get().clear().put(message);
        if (out.size() > MAX_KEPT_SCRATCH_BYTES) {
            SCRATCH.remove();
        }
        return new Frame(out.toArray());
    }

    /** The array must not change afterwards. */
    public static Frame wrapping(byte[] payload) {
        return new Frame(payload);
    }

    /** With its length prefix. */
    public int sizeBytes() {
        return LENGTH_BYTES + payload.length;
    }
}
