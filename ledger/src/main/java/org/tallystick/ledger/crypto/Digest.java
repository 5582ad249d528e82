package org.tallystick.ledger.crypto;

import java.util.HexFormat;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;

/** A SHA-256 hash. */
public record Digest(long a, long b, long c, long d) implements Encodable {
    public static final int BYTES = 32;

    public static Digest of(byte[] bytes) {
        return ByteReader.decode(bytes, Digest::read);
    }

    public static Digest fromHex(String hex) {
        return of(HexFormat.of().parseHex(hex));
    }

    public static Digest read(ByteReader in) {
        return new Digest(in.i64(), in.i64(), in.i64(), in.i64());
    }

    @Override
    public void write(ByteWriter out) {
        out.i64(a).i64(b).i64(c).i64(d);
    }

    @Override
    public String toString() {
        return HexFormat.of().formatHex(encode());
    }
}
