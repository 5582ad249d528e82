package org.tallystick.ledger.crypto;

import java.util.ArrayList;
import java.util.Arrays;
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

    private static final int SPARE_BYTES = 4 * Digest.BYTES;

    /** Largest first, end to end, so that growing makes no object that outlives a collection. */
    private byte[] peaks;

    private long size;

    public Accumulator() {
        this(0, new byte[0]);
    }

    private Accumulator(long size, byte[] peaks) {
        this.size = size;
        this.peaks = peaks;
    }

    public Accumulator copy() {
        return new Accumulator(size, peaks.clone());
    }

    public long size() {
        return size;
    }

    public void append(Digest leafHash) {
        grow(leafHash, null);
    }

    /** Adds a leaf's hash, and shows {@code completed} each subtree above it that this fills. */
    public void append(Digest leafHash, Consumer<Subtree> completed) {
        grow(leafHash, completed);
    }

    private void grow(Digest leafHash, @Nullable Consumer<Subtree> completed) {
        int last = usedBytes();
        if (last == peaks.length) {
            peaks = Arrays.copyOf(peaks, last + SPARE_BYTES);
        }
        leafHash.copyTo(peaks, last);
        for (int level = 0; (size >>> level & 1) == 1; level++) {
            last -= Digest.BYTES;
            Sha256.local().join(peaks, last, peaks, last + Digest.BYTES, peaks, last);
            if (completed != null) {
                completed.accept(new Subtree(level + 1, size >>> (level + 1), Digest.at(peaks, last)));
            }
        }
        size++;
    }

    /** Only brings what {@link #append} needs into the processor's cache. The result means nothing. */
    public int prefetch() {
        return size == 0
                ? 0
                : peaks[usedBytes() - Digest.BYTES] + peaks[Math.min(usedBytes() + Digest.BYTES, peaks.length) - 1];
    }

    private int usedBytes() {
        return Long.bitCount(size) * Digest.BYTES;
    }

    public Digest root() {
        if (size == 0) {
            return EMPTY_ROOT;
        }
        int last = usedBytes() - Digest.BYTES;
        byte[] root = Arrays.copyOfRange(peaks, last, last + Digest.BYTES);
        Sha256 sha = Sha256.local();
        for (int at = last - Digest.BYTES; at >= 0; at -= Digest.BYTES) {
            sha.join(peaks, at, root, 0, root, 0);
        }
        return Digest.at(root, 0);
    }

    /** All that later proofs can need of the leaves so far. */
    public List<Subtree> peaks() {
        var subtrees = new ArrayList<Subtree>();
        for (int level = Long.SIZE - 2; level >= 0; level--) {
            if ((size >>> level & 1) == 1) {
                subtrees.add(
                        new Subtree(level, (size >>> level) - 1, Digest.at(peaks, subtrees.size() * Digest.BYTES)));
            }
        }
        return subtrees;
    }

    public static Accumulator read(ByteReader in) {
        long size = in.u64();
        return new Accumulator(size, in.raw(Long.bitCount(size) * Digest.BYTES));
    }

    @Override
    public void write(ByteWriter out) {
        out.i64(size).raw(peaks, 0, usedBytes());
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Accumulator that
                && size == that.size
                && Arrays.equals(peaks, 0, usedBytes(), that.peaks, 0, usedBytes());
    }

    @Override
    public int hashCode() {
        return Long.hashCode(size);
    }
}
