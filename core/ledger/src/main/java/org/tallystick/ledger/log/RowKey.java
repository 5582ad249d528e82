package org.tallystick.ledger.log;

import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.Sha256;
import org.tallystick.ledger.crypto.VerifyingKey;

/**
 * Stands for a publisher ID in a {@link SequenceTable}. It has a fixed size, so an app cannot make its rows costly by having a
 * long name, and it holds all that decides when the ID ends.
 *
 * <p>The hashes are short, but the seat is here as it is, so no member can make a key collide with another member's. The hash
 * of the whole ID has 128 bits, because an app could find two IDs of its own that agree in 64, and log one slice twice with them.
 *
 * @param name the app's seat in the top byte, and then the start of the hash of its name
 * @param signer the start of the hash of its signing key
 * @param ending the ID's expiry, or for a named ID the complement of its instance, which is negative. For a renewable ID it is
 *     2^62 and 62 bits of the hash
 * @param idHigh the first 8 bytes of the hash of the whole ID, or of a renewable one without its expiry
 * @param idLow the next 8, or a renewable ID's expiry. So a renewal's key has the same place in the table as its predecessor's
 */
public record RowKey(long name, long signer, long ending, long idHigh, long idLow) implements Encodable {
    static final int WORDS = 5;

    private static final int SEAT_SHIFT = Long.SIZE - Byte.SIZE;

    public static long nameOf(int member, String app) {
        long hash = Sha256.hash(Sha256.Domain.TREE_LEAF, out -> out.string(app)).a();
        return (long) member << SEAT_SHIFT | hash >>> Byte.SIZE;
    }

    public static long signerOf(VerifyingKey key) {
        return Sha256.hash(Sha256.Domain.TREE_LEAF, key).a();
    }

    /** @param hash of the ID without its expiry */
    static RowKey ofRenewable(long name, long signer, Digest hash, long expiresAtMillis) {
        return new RowKey(name, signer, PublisherId.INSTANCES | hash.b() >>> 2, hash.a(), expiresAtMillis);
    }

    public boolean isRenewable() {
        return ending >= PublisherId.INSTANCES;
    }

    /** True if this ID is a later one that shares the other's row. */
    public boolean renews(RowKey other) {
        return isRenewable()
                && idLow > other.idLow
                && equals(new RowKey(other.name, other.signer, other.ending, other.idHigh, idLow));
    }

    public int member() {
        return memberIn(name);
    }

    public static int memberIn(long name) {
        return (int) (name >>> SEAT_SHIFT);
    }

    public boolean isNamed() {
        return ending < 0;
    }

    /** Call it only for a named ID. */
    public long instance() {
        return ~ending;
    }

    /** {@link Long#MAX_VALUE} for a named ID. */
    public long expiresAtMillis() {
        return isNamed() ? Long.MAX_VALUE : isRenewable() ? idLow : ending;
    }

    // Written out, because a record's own is slow until the last compiler has reached every caller.
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof RowKey that
                && idHigh == that.idHigh
                && idLow == that.idLow
                && name == that.name
                && signer == that.signer
                && ending == that.ending;
    }

    @Override
    public int hashCode() {
        return Long.hashCode(idHigh ^ idLow);
    }

    public static RowKey read(ByteReader in) {
        return new RowKey(in.i64(), in.i64(), in.i64(), in.i64(), in.i64());
    }

    @Override
    public void write(ByteWriter out) {
        out.i64(name).i64(signer).i64(ending).i64(idHigh).i64(idLow);
    }
}
