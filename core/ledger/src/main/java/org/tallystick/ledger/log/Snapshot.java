package org.tallystick.ledger.log;

import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.Accumulator;
import org.tallystick.ledger.crypto.Digest;

/**
 * Commits to all that a partition's log adds up to at one height, so that one can go on from there without the batches.
 *
 * @param totalBytes the size of all batches of records so far
 * @param historyRoot of the tree whose leaf i is the chain hash at height i + 1
 * @param sequencesRoot of the {@link SequenceTable} with {@code publishers} entries
 */
public record Snapshot(ChainHead head, long totalBytes, Digest historyRoot, int publishers, Digest sequencesRoot)
        implements Encodable {
    public static final int BYTES = 144;

    public static Snapshot empty(ChainHead genesis) {
        return new Snapshot(genesis, 0, Accumulator.EMPTY_ROOT, 0, Accumulator.EMPTY_ROOT);
    }

    public long height() {
        return head.height();
    }

    public static Snapshot read(ByteReader in) {
        return new Snapshot(ChainHead.read(in), in.u64(), Digest.read(in), in.u32(), Digest.read(in));
    }

    @Override
    public void write(ByteWriter out) {
        out.put(head).i64(totalBytes).put(historyRoot).u32(publishers).put(sequencesRoot);
    }
}
