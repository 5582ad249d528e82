package org.tallystick.storage.archive;

import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.log.Limits;

/**
 * Where a block lies in the archive.
 *
 * @param length 0 for a block that was already damaged in the journal. Its start is kept, because a repair needs it
 * @param isScattered true if the block has only the places of its batches, in {@link KeptSegments}
 */
record BlockEntry(
        BlockStart start, int batchCount, int batchBytes, long file, int position, int length, boolean isScattered)
        implements Encodable {
    BlockEntry {
        MalformedException.require(
                batchCount > 0
                        && batchCount <= Limits.MAX_RANGE_BATCHES
                        && Math.max(length, batchBytes) <= Limits.MAX_FRAME_BYTES,
                "a block is empty or too large");
    }

    int partition() {
        return start.parent().partition();
    }

    long lastHeight() {
        return start.parent().height() + batchCount;
    }

    /** The space that it takes, wherever its batches lie. */
    int storedBytes() {
        return isScattered ? length + batchBytes : length;
    }

    static BlockEntry read(ByteReader in) {
        return new BlockEntry(BlockStart.read(in), in.u16(), in.u32(), in.u64(), in.u32(), in.u32(), in.bool());
    }

    @Override
    public void write(ByteWriter out) {
        out.put(start)
                .u16(batchCount)
                .u32(batchBytes)
                .i64(file)
                .u32(position)
                .u32(length)
                .bool(isScattered);
    }
}
