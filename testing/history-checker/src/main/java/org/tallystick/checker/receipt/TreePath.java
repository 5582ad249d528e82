package org.tallystick.checker.receipt;

import static org.tallystick.checker.receipt.InvalidReceiptException.require;

import java.util.ArrayList;
import java.util.List;

/** An RFC 6962 audit path, lowest sibling first. */
record TreePath(int index, int size, List<Sibling> siblings) {
    record Sibling(byte[] hash, boolean isLeft) {}

    static TreePath read(WireInput in) throws InvalidReceiptException {
        return read(in, in.u16(), in.u16());
    }

    /** A `LongPath` in the tree of placements, whose size is a `u32`. */
    static TreePath readLong(WireInput in) throws InvalidReceiptException {
        long index = in.u64();
        long size = in.u64();
        require(index <= Integer.MAX_VALUE && size <= Integer.MAX_VALUE, "a path's tree is too large");
        return read(in, (int) index, (int) size);
    }

    private static TreePath read(WireInput in, int index, int size) throws InvalidReceiptException {
        require(index < size, "a path's index lies outside its tree");
        var siblings = new ArrayList<Sibling>();
        readSiblings(in, index, size, siblings);
        return new TreePath(index, size, siblings);
    }

    /** Follows the RFC's recursive definition: a tree splits at the largest power of two below its size. */
    private static void readSiblings(WireInput in, int index, int size, List<Sibling> siblings)
            throws InvalidReceiptException {
        if (size == 1) {
            return;
        }
        int split = Integer.highestOneBit(size - 1);
        if (index < split) {
            readSiblings(in, index, split, siblings);
        } else {
            readSiblings(in, index - split, size - split, siblings);
        }
        siblings.add(new Sibling(in.hash(), index >= split));
    }

    byte[] rootAbove(byte[] leafData) {
        byte[] node = WireOutput.hash(0, leafData);
        for (Sibling sibling : siblings) {
            node = sibling.isLeft()
                    ? WireOutput.hash(1, sibling.hash(), node)
                    : WireOutput.hash(1, node, sibling.hash());
        }
        return node;
    }
}
