package org.tallystick.storage.archive;

import java.io.IOException;
import java.util.List;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.storage.device.Disk;

/** Just enough about a history file to tell how much of it is still needed. */
record FileSummary(long file, FileLifetime lifetime, long keptBytes, List<Item> items) implements Encodable {
    record Item(int partition, long lastHeight, int batchCount, int length) implements Encodable {
        long firstHeight() {
            return lastHeight - batchCount + 1;
        }

        @Override
        public void write(ByteWriter out) {
            out.u32(partition).i64(lastHeight).u16(batchCount).u32(length);
        }
    }

    /** What deleting the file would free. */
    long bytes() {
        return Math.max(keptBytes, blockBytes());
    }

    /** Its kept segments hold so little of its blocks that copying those out pays even on a disk with no time to spare. */
    boolean isMostlyWaste() {
        return keptBytes > 2 * blockBytes();
    }

    /** A copy that is smaller than this frees something. Batches are packed in kept segments, and a copy of them is not. */
    long leastBytes() {
        return keptBytes == 0 ? blockBytes() : Math.min(keptBytes, blockBytes());
    }

    /** The last of its kept segments went on growing after the file was written, for as long as the next one was late. */
    FileSummary withKeptBytesOn(Disk disk) throws IOException {
        return keptBytes == 0
                ? this
                : new FileSummary(file, lifetime, Math.max(keptBytes, KeptSegments.bytesOf(disk, file)), items);
    }

    private long blockBytes() {
        return items.stream().mapToLong(Item::length).sum();
    }

    static FileSummary of(HistoryFile file) {
        return new FileSummary(
                file.number(),
                file.lifetime(),
                file.keptBytes(),
                file.blocks().stream()
                        .map(block -> new Item(
                                block.partition(), block.lastHeight(), block.batchCount(), block.storedBytes()))
                        .toList());
    }

    static FileSummary read(ByteReader in) {
        return new FileSummary(
                in.u64(),
                FileLifetime.read(in),
                in.u64(),
                in.list(Integer.MAX_VALUE, _ -> new Item(in.u32(), in.u64(), in.u16(), in.u32())));
    }

    @Override
    public void write(ByteWriter out) {
        out.i64(file).put(lifetime).i64(keptBytes).list(items);
    }
}
