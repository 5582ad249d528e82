package org.tallystick.ledger.crypto;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;

/** An RFC 6962 tree that only grows, kept as the roots of its perfect subtrees: one for each set bit of its size. */
public final class Accumulator implements Encodable {
    /** The root of a tree with no leaves. */
    public static final Digest EMPTY_ROOT = new Digest(0, 0, 0, 0);

    /** The perfect subtree of 2^level leaves that starts at leaf {@code index * 2^level}. */
    public record Subtree(int level, long index, Digest root) {}

    /** Largest first. */
    private final List<Digest> peaks;

    private long size;

    public Accumulator() {
        this(0, List.of());
    }

    private Accumulator(long size, List<Digest> peaks) {
        this.size = size;
        this.peaks = new ArrayList<>(peaks);
    }

    public Accumulator copy() {
        return new Accumulator(size, peaks);
    }

    public long size() {
        return size;
    }

    /** Adds a leaf's hash, and shows {@code completed} each subtree above it that this fills. */
    public void append(Digest leafHash, Consumer<Subtree> completed) {
        Digest root = leafHash;
        for (int level = 0; (size >>> level & 1) == 1; level++) {
            root = MerkleTree.nodeHash(peaks.remove(peaks.size() - 1), root);
            completed.accept(new Subtree(level + 1, size >>> (level + 1), root));
        }
        peaks.add(root);
        size++;
    }

    public Digest root() {
        Digest root = EMPTY_ROOT;
        for (int i = peaks.size() - 1; i >= 0; i--) {
            root = i == peaks.size() - 1 ? peaks.get(i) : MerkleTree.nodeHash(peaks.get(i), root);
        }
        return root;
    }

    /** All that later proofs can need of the leaves so far. */
    public List<Subtree> peaks() {
        var subtrees = new ArrayList<Subtree>();
        for (int level = Long.SIZE - 2; level >= 0; level--) {
            if ((size >>> level & 1) == 1) {
                subtrees.add(new Subtree(level, (size >>> level) - 1, peaks.get(subtrees.size())));
            }
        }
        return subtrees;
    }

    public static Accumulator read(ByteReader in) {
        long size = in.u64();
        return new Accumulator(size, in.repeat(Long.bitCount(size), Digest::read));
    }

    @Override
    public void write(ByteWriter out) {
        out.i64(size);
        peaks.forEach(out::put);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Accumulator that && size == that.size && peaks.equals(that.peaks);
    }

    @Override
    public int hashCode() {
        return peaks.hashCode();
    }
}
