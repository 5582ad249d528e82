package org.tallystick.ledger.crypto;

import static org.tallystick.ledger.codec.MalformedException.require;

import java.util.List;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;

/** The way from leaf {@code index} of a tree of {@code size} leaves to its root; siblings come lowest first. */
public record MerklePath(int index, int size, List<Digest> siblings) implements Encodable {
    public MerklePath {
        require(index >= 0 && index < size, "a path starts outside its tree");
        require(siblings.size() == length(index, size), "a path has the wrong length");
    }

    public Digest rootFrom(Digest leafHash) {
        return climb(leafHash, index, size, siblings);
    }

    static Digest climb(Digest leafHash, long index, long size, List<Digest> siblings) {
        Digest hash = leafHash;
        int next = 0;
        for (long position = index, width = size; width > 1; position /= 2, width = (width + 1) / 2) {
            if (position % 2 == 1) {
                hash = MerkleTree.nodeHash(siblings.get(next++), hash);
            } else if (position + 1 < width) {
                hash = MerkleTree.nodeHash(hash, siblings.get(next++));
            }
        }
        return hash;
    }

    static int length(long index, long size) {
        int length = 0;
        for (long position = index, width = size; width > 1; position /= 2, width = (width + 1) / 2) {
            if ((position ^ 1) < width) {
                length++;
            }
        }
        return length;
    }

    public int sizeBytes() {
        return 4 + Digest.BYTES * siblings.size();
    }

    public static MerklePath read(ByteReader in) {
        int index = in.u16();
        int size = in.u16();
        return new MerklePath(index, size, in.repeat(length(index, size), Digest::read));
    }

    @Override
    public void write(ByteWriter out) {
        out.u16(index).u16(size);
        siblings.forEach(out::put);
    }
}
