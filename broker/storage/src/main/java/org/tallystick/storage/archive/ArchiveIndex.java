package org.tallystick.storage.archive;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.zip.CRC32C;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.log.Limits;
import org.tallystick.storage.device.KeyValueStore;
import org.tallystick.storage.journal.Checksums;

/** The archive's use of the key-value store. A key is a letter and big-endian numbers; a value ends in a checksum of both. */
final class ArchiveIndex {
    /** By partition, last height and file, the newest file first: a {@link BlockEntry}. */
    private static final char BLOCKS = 'B';

    /** By the end of its lifetime, and its number: a file's {@link FileSummary}. */
    private static final char FILES = 'F';

    /** Keyed like {@link #FILES}: those whose batches stayed in the journal's order only for lack of time. */
    private static final char UNSORTED = 'U';

    /** The number above those of all the files that are indexed. */
    private static final char NEXT_FILE = 'N';

    /** How far the scrub has come. */
    private static final char SCRUB = 'S';

    private final KeyValueStore store;

    /** A file's place in the order of expiry. */
    record FileKey(long endMillis, long file) {
        static final FileKey FIRST = new FileKey(0, 0);

        FileKey next() {
            return new FileKey(endMillis, file + 1);
        }

        private byte[] bytes(char table) {
            return key(table).i64(endMillis).i64(file).toArray();
        }
    }

    ArchiveIndex(KeyValueStore store) {
        this.store = store;
    }

    long nextFile() throws IOException {
        return get(key(NEXT_FILE).toArray(), ByteReader::u64).orElse(0L);
    }

    void add(HistoryFile file, boolean isUnsorted) throws IOException {
        var entries = new ArrayList<KeyValueStore.Entry>(file.blocks().size() + 2);
        file.blocks()
                .forEach(block ->
                        entries.add(entry(blockKey(block.partition(), block.lastHeight(), file.number()), block)));
        var place = new FileKey(file.lifetime().endMillis(), file.number());
        entries.add(entry(place.bytes(FILES), FileSummary.of(file)));
        if (isUnsorted) {
            entries.add(entry(place.bytes(UNSORTED), _ -> {}));
        }
        entries.add(entry(key(NEXT_FILE).toArray(), out -> out.i64(file.number() + 1)));
        store.write(entries);
    }

    void remove(FileKey file, List<FileSummary.Item> blocks) throws IOException {
        var entries = new ArrayList<KeyValueStore.Entry>(blocks.size() + 1);
        blocks.forEach(block -> entries.add(
                KeyValueStore.Entry.removing(blockKey(block.partition(), block.lastHeight(), file.file()))));
        entries.add(KeyValueStore.Entry.removing(file.bytes(FILES)));
        entries.add(KeyValueStore.Entry.removing(file.bytes(UNSORTED)));
        store.write(entries);
    }

    /** Up to {@code limit} blocks that hold a height. Repairs and crashes can leave several. Damaged entries are passed over. */
    List<BlockEntry> holding(int partition, long height, Predicate<BlockEntry> isUsable, int limit) throws IOException {
        byte[] end = blockKey(partition, height + Limits.MAX_RANGE_BATCHES - 1, 0);
        var found = new ArrayList<BlockEntry>(1);
        store.scan(blockKey(partition, height, Long.MAX_VALUE), (key, value) -> {
            if (Arrays.compareUnsigned(key, end) > 0) {
                return false;
            }
            intact(key, value, BlockEntry::read)
                    .filter(block -> block.partition() == partition
                            && block.start().parent().height() < height
                            && height <= block.lastHeight())
                    .filter(isUsable)
                    .ifPresent(found::add);
            return found.size() < limit;
        });
        return found;
    }

    /** The greatest height between these two at which a block ends, or else {@code above}. Keys can only be scanned upwards, so it bisects. */
    long lastEndBetween(int partition, long above, long below) throws IOException {
        long low = above;
        for (long high = below; high - low > 1; ) {
            long middle = (low + high) >>> 1;
            byte[] limit = blockKey(partition, high, Long.MAX_VALUE);
            boolean endsFromMiddleOn = ceiling(blockKey(partition, middle, Long.MAX_VALUE))
                    .filter(entry -> Arrays.compareUnsigned(entry.key(), limit) < 0)
                    .isPresent();
            low = endsFromMiddleOn ? middle : low;
            high = endsFromMiddleOn ? high : middle;
        }
        return low;
    }

    /** Blocks that follow one another, from the one that holds a height until they reach the other, or have this many bytes. */
    List<BlockEntry> run(int partition, long fromHeight, long toHeight, long bytes, Predicate<BlockEntry> isUsable)
            throws IOException {
        var found = new ArrayList<BlockEntry>();
        long[] foundBytes = {0};
        store.scan(blockKey(partition, fromHeight, Long.MAX_VALUE), (key, value) -> {
            long next = found.isEmpty() ? fromHeight : found.getLast().lastHeight() + 1;
            BlockEntry block =
                    key[0] == BLOCKS ? intact(key, value, BlockEntry::read).orElse(null) : null;
            if (block == null
                    || block.partition() != partition
                    || block.start().parent().height() >= next
                    || !isUsable.test(block)) {
                return false;
            }
            if (next <= block.lastHeight()) {
                found.add(block);
                foundBytes[0] += block.batchBytes();
            }
            return block.lastHeight() < toHeight && foundBytes[0] < bytes;
        });
        return found;
    }

    /** Blocks lie in the order of their ends, so one that comes later may begin up to a range earlier. */
    long firstHeightFrom(int partition, long height, Predicate<BlockEntry> isUsable) throws IOException {
        byte[] end = blockKey(partition, Long.MAX_VALUE, 0);
        long[] first = {Long.MAX_VALUE};
        store.scan(blockKey(partition, height, Long.MAX_VALUE), (key, value) -> {
            if (Arrays.compareUnsigned(key, end) > 0) {
                return false;
            }
            BlockEntry block =
                    intact(key, value, BlockEntry::read).filter(isUsable).orElse(null);
            if (block != null) {
                first[0] = Math.min(
                        first[0], Math.max(height, block.start().parent().height() + 1));
            }
            return block == null || (first[0] > height && block.lastHeight() - first[0] < Limits.MAX_RANGE_BATCHES);
        });
        return first[0];
    }

    Optional<BlockEntry> block(long file, FileSummary.Item item) throws IOException {
        return get(blockKey(item.partition(), item.lastHeight(), file), BlockEntry::read);
    }

    /** Of the blocks that end where this one does, that of the newest file. */
    Optional<BlockEntry> newestEndingLike(BlockEntry block) throws IOException {
        return ceiling(blockKey(block.partition(), block.lastHeight(), Long.MAX_VALUE))
                .filter(entry -> entry.key()[0] == BLOCKS)
                .flatMap(entry -> intact(entry.key(), Objects.requireNonNull(entry.value()), BlockEntry::read))
                .filter(found -> found.partition() == block.partition() && found.lastHeight() == block.lastHeight());
    }

    Optional<FileKey> fileFrom(FileKey from) throws IOException {
        return first(FILES, from);
    }

    Optional<FileKey> unsortedFrom(FileKey from) throws IOException {
        return first(UNSORTED, from);
    }

    private Optional<FileKey> first(char table, FileKey from) throws IOException {
        return ceiling(from.bytes(table))
                .filter(entry -> entry.key()[0] == table)
                .map(entry -> ByteBuffer.wrap(entry.key()))
                .map(key -> new FileKey(key.getLong(1), key.getLong(1 + Long.BYTES)));
    }

    Optional<FileSummary> summary(FileKey file) throws IOException {
        return get(file.bytes(FILES), FileSummary::read);
    }

    <T> Optional<T> scrubPosition(Function<ByteReader, T> read) throws IOException {
        return get(key(SCRUB).toArray(), read);
    }

    void saveScrubPosition(Encodable position) throws IOException {
        store.write(List.of(entry(key(SCRUB).toArray(), position)));
    }

    /** Empty if the value is missing or damaged. */
    private <T> Optional<T> get(byte[] key, Function<ByteReader, T> read) throws IOException {
        return ceiling(key)
                .filter(entry -> Arrays.equals(entry.key(), key))
                .flatMap(entry -> intact(key, Objects.requireNonNull(entry.value()), read));
    }

    private Optional<KeyValueStore.Entry> ceiling(byte[] from) throws IOException {
        var found = new ArrayList<KeyValueStore.Entry>(1);
        store.scan(from, (key, value) -> !found.add(new KeyValueStore.Entry(key, value)));
        return found.stream().findFirst();
    }

    private static ByteWriter key(char table) {
        return new ByteWriter(21).u8(table);
    }

    private static byte[] blockKey(int partition, long lastHeight, long file) {
        return key(BLOCKS)
                .u32(partition)
                .i64(lastHeight)
                .i64(Long.MAX_VALUE - file)
                .toArray();
    }

    private static KeyValueStore.Entry entry(byte[] key, Encodable value) {
        var out = new ByteWriter(Limits.KIB).put(value);
        byte[] checked = Arrays.copyOf(out.array(), out.size() + Checksums.BYTES);
        ByteBuffer.wrap(checked).putInt(out.size(), checksum(key, checked, out.size()));
        return new KeyValueStore.Entry(key, checked);
    }

    private static <T> Optional<T> intact(byte[] key, byte[] value, Function<ByteReader, T> read) {
        int length = value.length - Checksums.BYTES;
        if (length < 0 || ByteBuffer.wrap(value).getInt(length) != checksum(key, value, length)) {
            return Optional.empty();
        }
        try {
            return Optional.of(ByteReader.decode(ByteBuffer.wrap(value, 0, length), read));
        } catch (MalformedException e) {
            return Optional.empty();
        }
    }

    private static int checksum(byte[] key, byte[] value, int length) {
        var crc = new CRC32C();
        crc.update(key);
        crc.update(value, 0, length);
        return (int) crc.getValue();
    }
}
