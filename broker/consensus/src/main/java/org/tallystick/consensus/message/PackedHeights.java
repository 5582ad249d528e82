package org.tallystick.consensus.message;

import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;
import org.tallystick.ledger.codec.BigEndian;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;

/** Heights, kept as they travel. Under load a heartbeat names thousands, and every peer gets the same ones. */
public final class PackedHeights extends AbstractList<Height> implements Encodable, RandomAccess {
    private static final int BYTES_EACH = Integer.BYTES + Long.BYTES;

    private final byte[] bytes;

    private PackedHeights(byte[] bytes) {
        this.bytes = bytes;
    }

    public static PackedHeights of(List<Height> heights) {
        if (heights instanceof PackedHeights already) {
            return already;
        }
        var out = new ByteWriter(heights.size() * BYTES_EACH);
        for (Height height : heights) {
            height.write(out);
        }
        return new PackedHeights(out.array());
    }

    static PackedHeights read(ByteReader in, int maxCount) {
        int count = in.u32();
        MalformedException.require(count <= maxCount, "a list is too long");
        int start = in.position();
        for (int i = 0; i < count; i++) {
            var _ = Height.read(in);
        }
        return new PackedHeights(in.copyFrom(start));
    }

    @Override
    public Height get(int index) {
        int at = index * BYTES_EACH;
        return new Height(BigEndian.getInt(bytes, at), BigEndian.getLong(bytes, at + Integer.BYTES));
    }

    @Override
    public int size() {
        return bytes.length / BYTES_EACH;
    }

    @Override
    public void write(ByteWriter out) {
        out.u32(size()).raw(bytes);
    }
}
