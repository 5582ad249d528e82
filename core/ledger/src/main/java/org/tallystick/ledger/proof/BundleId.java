package org.tallystick.ledger.proof;

import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.log.Limits;

/** Names a bundle. The count is there because a root alone does not fix the size of its tree. */
public record BundleId(Digest root, int leafCount) implements Encodable, Comparable<BundleId> {
    public BundleId {
        MalformedException.require(
                leafCount > 0 && leafCount <= Limits.MAX_BUNDLE_LEAVES, "a bundle has no leaves or too many");
    }

    public static BundleId read(ByteReader in) {
        return new BundleId(Digest.read(in), in.u16());
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof BundleId that && leafCount == that.leafCount && root.equals(that.root);
    }

    @Override
    public int hashCode() {
        return root.hashCode();
    }

    /** See {@link Digest#compareTo}. */
    @Override
    public int compareTo(BundleId other) {
        int order = root.compareTo(other.root);
        return order != 0 ? order : Integer.compare(leafCount, other.leafCount);
    }

    @Override
    public void write(ByteWriter out) {
        root.write(out);
        out.u16(leafCount);
    }
}
