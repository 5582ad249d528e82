package org.tallystick.ledger.log;

import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;

/** A slice on its way into the log. */
public record Submission(Slice slice, Authenticator authenticator) implements Encodable {
    public SliceHeader header() {
        return slice.header();
    }

    public int sizeBytes() {
        return slice.sizeBytes() + authenticator.sizeBytes();
    }

    public static Submission read(ByteReader in) {
        return new Submission(Slice.read(in), Authenticator.read(in));
    }

    @Override
    public void write(ByteWriter out) {
        out.put(slice).put(authenticator);
    }
}
