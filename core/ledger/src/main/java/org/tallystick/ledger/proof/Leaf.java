package org.tallystick.ledger.proof;

import static org.tallystick.ledger.codec.MalformedException.requireU32;
import static org.tallystick.ledger.codec.MalformedException.requireU64;

import org.tallystick.ledger.codec.BigEndian;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.Sha256;
import org.tallystick.ledger.log.Batch;

/** One batch as proposed in one view. Votes are cast on leaves. */
public record Leaf(int partition, long view, long height, Digest batchHash) implements Encodable {
    public static final int BYTES = 20 + Digest.BYTES;

    static final int VIEW_AT = 4;
    static final int HEIGHT_AT = 12;

    public Leaf {
        requireU32(partition);
        requireU64(view | height);
    }

    public static Leaf of(long view, Batch batch) {
        return new Leaf(batch.partition(), view, batch.height(), batch.hash());
    }

    /** Its hash as leaf {@code index} of a bundle. */
    public Digest hashAt(int index) {
        Sha256 sha = Sha256.local();
        write(sha.start(Sha256.Domain.TREE_LEAF).u16(index));
        return sha.finish();
    }

    /** Locks rank by view, then by height. */
    public boolean outranks(Leaf other) {
        return outranks(other.view, other.height);
    }

    public boolean outranks(long otherView, long otherHeight) {
        return view != otherView ? view > otherView : height > otherHeight;
    }

    static Leaf at(byte[] bytes, int from) {
        return new Leaf(
                BigEndian.getInt(bytes, from),
                BigEndian.getLong(bytes, from + VIEW_AT),
                BigEndian.getLong(bytes, from + HEIGHT_AT),
                Digest.at(bytes, from + 20));
    }

    public static Leaf read(ByteReader in) {
        return in.fixed(BYTES, Leaf::at);
    }

    @Override
    public void write(ByteWriter out) {
        batchHash.write(out.u32(partition).i64(view).i64(height));
    }
}
