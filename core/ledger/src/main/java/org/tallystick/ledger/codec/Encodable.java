package org.tallystick.ledger.codec;

/** A value with exactly one byte form. Its class has a matching static {@code read(ByteReader)}. */
public interface Encodable {
    void write(ByteWriter out);

    default byte[] encode() {
        var out = new ByteWriter();
        write(out);
        return out.toArray();
    }
}
