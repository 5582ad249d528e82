package org.tallystick.ledger.crypto;

import java.util.HexFormat;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.BigEndian;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;

/** A SHA-256 hash. */
public record Digest(long a, long b, long c, long d) implements Encodable, Comparable<Digest> {
    public static final int BYTES = 32;

    public static Digest of(byte[] bytes) {
        return ByteReader.decode(bytes, Digest::read);
    }

    public static Digest fromHex(String hex) {
        return of(HexFormat.of().parseHex(hex));
    }

    public static Digest at(byte[] bytes, int from) {
        return new Digest(
                BigEndian.getLong(bytes, from),
                BigEndian.getLong(bytes, from + 8),
                BigEndian.getLong(bytes, from + 16),
                BigEndian.getLong(bytes, from + 24));
    }

    public void copyTo(byte[] bytes, int from) {
        BigEndian.putLong(bytes, from, a);
        BigEndian.putLong(bytes, from + 8, b);
        BigEndian.putLong(bytes, from + 16, c);
        BigEndian.putLong(bytes, from + 24, d);
    }

    public static Digest read(ByteReader in) {
        return in.fixed(BYTES, Digest::at);
    }

    @Override
    public void write(ByteWriter out) {
        int from = out.reserve(BYTES);
        copyTo(out.array(), from);
    }

    @Override
    public byte[] encode() {
        byte[] bytes = new byte[BYTES];
        copyTo(bytes, 0);
        return bytes;
    }

    // Written out, because a record's own are slow until the last compiler has reached every caller.
    @Override
    public boolean equals(@Nullable Object other) {
        return this == other || (other instanceof Digest that && hasWords(that.a, that.b, that.c, that.d));
    }

    public boolean hasWords(long first, long second, long third, long fourth) {
        return a == first && b == second && c == third && d == fourth;
    }

    @Override
    public int hashCode() {
        return (int) d;
    }

    /** A peer can name any digest, and so choose its hash code. Hash maps stay fast among such keys only if they can order them. */
    @Override
    public int compareTo(Digest other) {
        int order = Long.compare(a, other.a);
        order = order != 0 ? order : Long.compare(b, other.b);
        order = order != 0 ? order : Long.compare(c, other.c);
        return order != 0 ? order : Long.compare(d, other.d);
    }

    @Override
    public String toString() {
        return HexFormat.of().formatHex(encode());
    }
}
