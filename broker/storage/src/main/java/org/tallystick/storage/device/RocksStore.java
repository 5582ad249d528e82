package org.tallystick.storage.device;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.CompressionType;
import org.rocksdb.FlushOptions;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import org.tallystick.ledger.log.Limits;

/** RocksDB with bounded memory and no write-ahead log, since a restart indexes again whatever was lost. */
public final class RocksStore implements KeyValueStore {
    private static final long CACHE_BYTES = 32L * Limits.MIB;
    private static final long MEMTABLE_BYTES = 32L * Limits.MIB;
    private static final int MAX_OPEN_FILES = 256;

    /** Left when damage shows in use, so that the next start rebuilds the index and does not run into it again. */
    private static final String DAMAGED_MARKER = "damaged";

    /** RocksDB tells a failed read from other errors of the file system only in words. */
    private static final Pattern FAILED_READ = Pattern.compile("While p?read");

    private final Path folder;
    private final LRUCache cache = new LRUCache(CACHE_BYTES);
    private final Options options = new Options()
            .setCreateIfMissing(true)
            .setWriteBufferSize(MEMTABLE_BYTES)
            .setMaxWriteBufferNumber(2)
            .setMaxOpenFiles(MAX_OPEN_FILES)
            .setMaxFileOpeningThreads(2)
            .setCompressionType(CompressionType.LZ4_COMPRESSION)
            .setBytesPerSync(Limits.MIB) // One large write-back would stall the journal's syncs.
            .setTargetFileSizeBase(8L * Limits.MIB) // And so would deleting a large file.
            .setAllowFAllocate(false)
            .setStatsDumpPeriodSec(0)
            .setStatsPersistPeriodSec(0)
            .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
            .setKeepLogFileNum(2)
            .setTableFormatConfig(new BlockBasedTableConfig()
                    .setBlockCache(cache)
                    .setIndexType(IndexType.kTwoLevelIndexSearch)
                    .setCacheIndexAndFilterBlocks(true));

    /** Native code crashes the process if the database is closed under it. */
    private final ReadWriteLock use = new ReentrantReadWriteLock();

    private @Nullable RocksDB database;

    private volatile @Nullable DamagedIndexException damage;

    private interface Action<T> {
        T apply(RocksDB database) throws RocksDBException;
    }

    private RocksStore(Path folder) {
        this.folder = folder;
    }

    /** Opens the database, or starts an empty one in place of one that cannot be opened. */
    public static RocksStore open(Path folder, Consumer<String> notes) throws IOException {
        Files.createDirectories(folder);
        loadLibrary(folder);
        var store = new RocksStore(folder);
        try {
            if (Files.exists(folder.resolve(DAMAGED_MARKER))) {
                throw new RocksDBException("damage was found in it before the last stop");
            }
            store.database = RocksDB.open(store.options, folder.toString());
        } catch (RocksDBException e) {
            if (String.valueOf(e.getMessage()).contains("No space left")) {
                store.close();
                throw new IOException(e.getMessage(), e);
            }
            notes.accept("The index in " + folder + " cannot be opened (" + e.getMessage()
                    + "). It is being rebuilt, which loses nothing.");
            store.clear();
        }
        return store;
    }

    /** Left to itself, RocksDB unpacks its library under a new name at each start, and a killed node leaves it behind. */
    private static synchronized void loadLibrary(Path folder) throws IOException {
        try {
            NativeLibraryLoader.getInstance()
                    .loadLibrary(folder.toAbsolutePath().toString());
        } catch (UnsatisfiedLinkError | IOException e) {
            // The data volume does not allow executables, or has no room for this one.
            NativeLibraryLoader.getInstance().loadLibrary(null);
        }
        RocksDB.loadLibrary();
        deleteFiles(folder, "librocksdbjni");
    }

    @Override
    public void scan(byte[] from, BiPredicate<byte[], byte[]> visitor) throws IOException {
        with(database -> {
            try (RocksIterator cursor = database.newIterator()) {
                cursor.seek(from);
                while (cursor.isValid() && visitor.test(cursor.key(), cursor.value())) {
                    cursor.next();
                }
                cursor.status();
                return true;
            }
        });
    }

    @Override
    public void write(List<Entry> entries) throws IOException {
        with(database -> {
            try (var batch = new WriteBatch();
                    var unlogged = new WriteOptions()) {
                for (Entry entry : entries) {
                    if (entry.value() == null) {
                        batch.delete(entry.key());
                    } else {
                        batch.put(entry.key(), entry.value());
                    }
                }
                database.write(unlogged.setDisableWAL(true), batch);
                return true;
            }
        });
    }

    @Override
    public void flush() throws IOException {
        with(database -> {
            try (var flush = new FlushOptions()) {
                database.flush(flush.setWaitForFlush(true));
                return true;
            }
        });
    }

    @Override
    public void requireUndamaged() throws IOException {
        DamagedIndexException found = damage;
        if (found != null) {
            throw found;
        }
    }

    @Override
    public void clear() throws IOException {
        closeDatabase();
        damage = null;
        // Without this file the rest means nothing, so a crash part of the way leaves no half of an index.
        deleteFiles(folder, "CURRENT");
        deleteFiles(folder, "");
        try {
            database = RocksDB.open(options, folder.toString());
        } catch (RocksDBException e) {
            throw new IOException("the index in " + folder + ": " + e.getMessage(), e);
        }
    }

    @Override
    public void close() {
        closeDatabase();
        options.close();
        cache.close();
    }

    private void closeDatabase() {
        use.writeLock().lock();
        try {
            if (database != null) {
                database.close();
                database = null;
            }
        } finally {
            use.writeLock().unlock();
        }
    }

    private <T> T with(Action<T> action) throws IOException {
        use.readLock().lock();
        try {
            if (database == null) {
                throw new IOException("the index is closed");
            }
            return action.apply(database);
        } catch (RocksDBException e) {
            if (isDamage(e.getStatus())) {
                Files.write(folder.resolve(DAMAGED_MARKER), new byte[0]);
                var found = new DamagedIndexException("the index in " + folder + ": " + e.getMessage(), e);
                damage = found;
                throw found;
            }
            throw new IOException("the index in " + folder + ": " + e.getMessage(), e);
        } finally {
            use.readLock().unlock();
        }
    }

    /** Wrong bytes, or a read that failed in a file that is open. A full disk or a lack of descriptors is no reason to rebuild. */
    static boolean isDamage(@Nullable Status status) {
        return status != null
                && (status.getCode() == Status.Code.Corruption
                        || (status.getCode() == Status.Code.IOError
                                && FAILED_READ
                                        .matcher(String.valueOf(status.getState()))
                                        .find()));
    }

    private static void deleteFiles(Path folder, String prefix) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            for (Path file : files.filter(path -> path.getFileName().toString().startsWith(prefix))
                    .toList()) {
                Files.delete(file);
            }
        }
    }
}
