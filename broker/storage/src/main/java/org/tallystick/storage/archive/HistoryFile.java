package org.tallystick.storage.archive;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.storage.device.Disk;
import org.tallystick.storage.device.ImmutableFile;
import org.tallystick.storage.device.NumberedFiles;

/**
 * A history file's directory, which is its footer. The index can be rebuilt from these.
 *
 * @param keptBytes the size of its {@link KeptSegments}
 */
record HistoryFile(long number, FileLifetime lifetime, long keptBytes, List<BlockEntry> blocks) {
    static final NumberedFiles NAMES = new NumberedFiles("history-", 12);

    static HistoryFile read(Disk disk, long number) throws IOException {
        HistoryFile file = ByteReader.decode(
                ImmutableFile.readFooter(disk, NAMES.name(number)),
                in -> new HistoryFile(
                        number, FileLifetime.read(in), in.u64(), in.list(Integer.MAX_VALUE, BlockEntry::read)));
        MalformedException.require(
                file.blocks.stream().allMatch(block -> block.file() == number), "the file has been renamed");
        return file;
    }

    static final class Writer {
        private final long number;
        private final ImmutableFile file;
        private final List<BlockEntry> blocks = new ArrayList<>();

        Writer(Disk disk, @Nullable String spare, long number) throws IOException {
            this.number = number;
            this.file = new ImmutableFile(disk, NAMES.name(number), spare);
        }

        void add(BlockStart start, int batchCount, int batchBytes, ByteWriter block) throws IOException {
            blocks.add(new BlockEntry(
                    start, batchCount, batchBytes, number, Math.toIntExact(file.position()), block.size(), false));
            file.append(block);
        }

        void addScattered(BlockStart start, int batchCount, int batchBytes, ByteWriter places) throws IOException {
            blocks.add(new BlockEntry(
                    start, batchCount, batchBytes, number, Math.toIntExact(file.position()), places.size(), true));
            file.append(places);
        }

        HistoryFile finish(FileLifetime lifetime, long keptBytes) throws IOException {
            file.appendToFooter(out -> out.put(lifetime).i64(keptBytes).u32(blocks.size()));
            for (BlockEntry block : blocks) {
                file.appendToFooter(block);
            }
            file.finish();
            return new HistoryFile(number, lifetime, keptBytes, blocks);
        }
    }
}
