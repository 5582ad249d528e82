package org.tallystick.ledger.crypto;

import static org.tallystick.ledger.codec.MalformedException.require;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;

/** Like {@link MerklePath}, for a tree of any size that is too large to hold in memory. */
public record InclusionProof(long index, long size, List<Digest> siblings) implements Encodable {
    /** Where the prover finds perfect subtrees. It must know the leaves, level 0; any others only save work. */
    public interface Subtrees {
        @Nullable
        Digest rootOf(int level, long index);
    }

    public InclusionProof {
        require(index >= 0 && index < size, "a path starts outside its tree");
        require(siblings.size() == MerklePath.length(index, size), "a path has the wrong length");
    }

    public static InclusionProof of(long index, long size, Subtrees subtrees) {
        var siblings = new ArrayList<Digest>();
        for (int level = 0; (size - 1) >>> level > 0; level++) {
            long sibling = (index >>> level) ^ 1;
            if (sibling << level < size) {
                siblings.add(rootOf(level, sibling, size, subtrees));
            }
        }
        return new InclusionProof(index, size, siblings);
    }

    private static Digest rootOf(int level, long index, long size, Subtrees subtrees) {
        Digest known = (index + 1) << level <= size ? subtrees.rootOf(level, index) : null;
        if (known != null || level == 0) {
            return Objects.requireNonNull(known, "a leaf is missing");
        }
        Digest left = rootOf(level - 1, 2 * index, size, subtrees);
        return (2 * index + 1) << (level - 1) < size
                ? MerkleTree.rootOf(List.of(left, rootOf(level - 1, 2 * index + 1, size, subtrees)))
                : left;
    }

    public Digest rootFrom(Digest leafHash) {
        return MerklePath.climb(leafHash, index, size, MerkleTree.packed(siblings, siblings.size()));
    }

    public static InclusionProof read(ByteReader in) {
        long index = in.u64();
        long size = in.u64();
        return new InclusionProof(index, size, in.repeat(MerklePath.length(index, size), Digest::read));
    }

    @Override
    public void write(ByteWriter out) {
        out.i64(index).i64(size);
        siblings.forEach(out::put);
    }
}
