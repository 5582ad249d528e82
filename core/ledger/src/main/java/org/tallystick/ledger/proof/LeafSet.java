package org.tallystick.ledger.proof;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;

/** Which of a bundle's leaves a vote supports. It is written as those left out, which is usually none. */
public final class LeafSet implements Encodable {
    public static final LeafSet ALL = new LeafSet(new BitSet());

    private final BitSet leftOut;

    private LeafSet(BitSet leftOut) {
        this.leftOut = leftOut;
    }

    public static LeafSet of(BitSet supported, int leafCount) {
        var leftOut = new BitSet(leafCount);
        leftOut.set(0, leafCount);
        leftOut.andNot(supported);
        return leftOut.isEmpty() ? ALL : new LeafSet(leftOut);
    }

    public boolean isAll() {
        return leftOut.isEmpty();
    }

    public boolean contains(int index) {
        return !leftOut.get(index);
    }

    public static LeafSet read(ByteReader in) {
        byte[] bits = in.raw(in.u8());
        MalformedException.require(bits.length == 0 || bits[bits.length - 1] != 0, "a leaf set ends in a zero byte");
        return bits.length == 0 ? ALL : new LeafSet(BitSet.valueOf(bits));
    }

    @Override
    public void write(ByteWriter out) {
        if (isAll()) {
            out.u8(0);
            return;
        }
        byte[] bits = leftOut.toByteArray();
        out.u8(bits.length).raw(bits);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof LeafSet that && leftOut.equals(that.leftOut);
    }

    @Override
    public int hashCode() {
        return leftOut.hashCode();
    }

    @Override
    public String toString() {
        return "all but " + leftOut;
    }
}
