package org.tallystick.storage.device;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.log.Limits;

/**
 * A real folder, locked while it is open. The number of open files does not grow with the journal. A sync fails unless the file still
 * has its name, since a restart looks for it there.
 */
public final class FileDisk implements Disk {
    private static final int MAX_OPEN_FOR_READING = 256;

    /** The JDK copies a heap buffer through a native one of the same size, which each thread then keeps. */
    private static final int MAX_TRANSFER_BYTES = Limits.MIB;

    private static final long MAX_MAPPED_BYTES = 200L * Limits.MIB;

    private static final int FREEING_STEP_BYTES = 2 * Limits.MIB;

    /** A bulk write that gives way rests this many times as long as it took, up to a limit. */
    private static final int REST_FACTOR = 2;

    private static final long MAX_REST_NANOS = 50_000_000;
    private static final ThreadLocal<Long> BULK_WRITTEN_AT_NANOS = ThreadLocal.withInitial(System::nanoTime);

    private final SyncMonitor syncs = new SyncMonitor(System.nanoTime());
    private final Path folder;
    private final FolderLock lock;

    /** Interrupting a thread closes the channel that it is using, so readers never share one with the writer. */
    private final Cache<String, NamedChannel> readers = Caffeine.newBuilder()
            .maximumSize(MAX_OPEN_FOR_READING)
            .executor(Runnable::run)
            .<String, NamedChannel>removalListener((_, reader, _) -> closeReader(reader))
            .build();

    /** A file stays here until it is renamed or deleted. Those are the journal's few segments, and drafts. */
    private final Map<String, NamedChannel> writers = new ConcurrentHashMap<>();

    private final Map<String, NamedChannel> directWriters = new ConcurrentHashMap<>();

    /** What direct I/O must be aligned to, or 0 once the file system has refused it. */
    private volatile long directBlockBytes;

    private volatile boolean isHurried;
    private volatile boolean isClosed;

    private FileDisk(Path folder, long blockBytes, FolderLock lock) {
        this.directBlockBytes = blockBytes;
        this.folder = folder;
        this.lock = lock;
    }

    public static FileDisk open(Path folder) throws IOException {
        createDurably(folder.toAbsolutePath());
        return new FileDisk(folder, Files.getFileStore(folder).getBlockSize(), FolderLock.acquire(folder));
    }

    @Override
    public List<String> list() throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.map(file -> file.getFileName().toString())
                    .filter(name -> !name.equals(FolderLock.FILE))
                    .toList();
        }
    }

    @Override
    public void create(String file) throws IOException {
        requireOpen();
        Files.createFile(folder.resolve(file));
    }

    @Override
    public long size(String file) throws IOException {
        return Files.size(folder.resolve(file));
    }

    @Override
    public void read(String file, long position, ByteBuffer into) throws IOException {
        long next = position;
        while (into.hasRemaining()) {
            NamedChannel reader = readerOf(file);
            try {
                int count = reader.channel().read(nextPiece(into), next);
                if (count < 0) {
                    return;
                }
                into.position(into.position() + count);
                next += count;
            } catch (ClosedChannelException e) {
                // It was evicted, or some reader was interrupted. Unless that was this one, open it again.
                readers.asMap().remove(file, reader);
                if (Thread.currentThread().isInterrupted()) {
                    throw e;
                }
            }
        }
    }

    @Override
    public void write(String file, long position, ByteBuffer bytes) throws IOException {
        write(writerOf(file).channel(), position, bytes);
    }

    /** Direct I/O takes no fresh pages of memory, and leaves nothing for the kernel to write back in one burst. */
    @Override
    public void writeInBulk(String file, long position, ByteBuffer bytes) throws IOException {
        // Gathering the bytes takes a whole core, and a busy replica would fall behind for the length of each archive
        // pass. Before a file's first write the thread may just have been idle.
        restAfter(position == 0 ? 0 : System.nanoTime() - BULK_WRITTEN_AT_NANOS.get());
        long startNanos = System.nanoTime();
        long block = directBlockBytes;
        NamedChannel direct = isAligned(position, bytes, block) ? directWriterOf(file) : null;
        if (direct != null) {
            write(direct.channel(), position, bytes);
        } else {
            write(file, position, bytes);
            sync(file);
        }
        giveWay(startNanos);
        BULK_WRITTEN_AT_NANOS.set(System.nanoTime());
    }

    /** The JDK refuses direct I/O unless the position, the length and the buffer's address all fit the file system's blocks. */
    private static boolean isAligned(long position, ByteBuffer bytes, long blockBytes) {
        return Long.bitCount(blockBytes) == 1
                && blockBytes <= MAX_TRANSFER_BYTES
                && position % blockBytes == 0
                && bytes.remaining() % blockBytes == 0
                && bytes.isDirect()
                && bytes.alignmentOffset(bytes.position(), (int) blockBytes) == 0;
    }

    private void giveWay(long busySinceNanos) {
        long now = System.nanoTime();
        if (syncs.areSyncsSlow(now)) {
            restAfter(now - busySinceNanos);
        }
    }

    private void restAfter(long busyNanos) {
        if (!isHurried) {
            LockSupport.parkNanos(Math.min(REST_FACTOR * busyNanos, MAX_REST_NANOS));
        }
    }

    @Override
    public boolean isStrained() {
        return syncs.isStrained(System.nanoTime());
    }

    @Override
    public void hurry(boolean isUrgent) {
        isHurried = isUrgent;
    }

    @Override
    public void willRead(List<Part> parts) {
        ReadAhead.start(folder, parts);
    }

    @Override
    public Reader openBulkReader() {
        return new MappedFiles(folder, MAX_MAPPED_BYTES, this::read);
    }

    private static void write(FileChannel channel, long position, ByteBuffer bytes) throws IOException {
        for (long next = position; bytes.hasRemaining(); ) {
            int count = channel.write(nextPiece(bytes), next);
            bytes.position(bytes.position() + count);
            next += count;
        }
    }

    @Override
    public void truncate(String file, long size) throws IOException {
        shorten(writerOf(file).channel(), size);
    }

    @Override
    public void sync(String file) throws IOException {
        long startNanos = System.nanoTime();
        writerOf(file).channel().force(false);
        syncs.onSynced(startNanos, System.nanoTime());
        // P1: after the sync, so that no vote rests on bytes that were written once the name had gone.
        requireNameOf(file);
    }

    @Override
    public void checkOpenFiles() throws IOException {
        lock.requireItsName();
        for (String file : writers.keySet()) {
            requireNameOf(file);
        }
        // The next read then meets what a restart would, and has it repaired if that is damaged or missing.
        readers.asMap().values().removeIf(reader -> !reader.hasItsName());
    }

    private void requireNameOf(String file) throws LostNameException {
        requireNameOf(writers.get(file));
        requireNameOf(directWriters.get(file));
    }

    private static void requireNameOf(@Nullable NamedChannel writer) throws LostNameException {
        if (writer == null) {
            return;
        }
        try {
            writer.requireItsName();
        } catch (LostNameException e) {
            // Another of the store's threads may just have renamed or deleted it, and closes it before that.
            if (writer.channel().isOpen()) {
                throw e;
            }
        }
    }

    @Override
    public void rename(String from, String to) throws IOException {
        requireOpen();
        requireNameOf(from);
        closeWriter(from);
        closeWriter(to);
        Files.move(folder.resolve(from), folder.resolve(to), StandardCopyOption.ATOMIC_MOVE);
        readers.invalidateAll(List.of(from, to));
    }

    @Override
    public void delete(String file) throws IOException {
        requireOpen();
        closeWriter(file);
        Path path = folder.resolve(file);
        if (Files.size(path) <= FREEING_STEP_BYTES || !countsNames() || hasOtherName(file)) {
            Files.delete(path);
            readers.invalidate(file);
            return;
        }

        try (var channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
            Files.delete(path);
            readers.invalidate(file);
            syncFolder();
            shorten(channel, 0);
        }
    }

    /** Where freed blocks are discarded at once, the device serves nobody else meanwhile: 10 ms for a whole file. */
    private void shorten(FileChannel channel, long size) throws IOException {
        for (long left = channel.size(); left > size; ) {
            left = Math.max(size, left - FREEING_STEP_BYTES);
            long startNanos = System.nanoTime();
            channel.truncate(left);
            giveWay(startNanos);
        }
    }

    @Override
    public boolean link(String file, String otherName) throws IOException {
        requireOpen();
        requireNameOf(file);
        try {
            if (!countsNames()) {
                return false;
            }
            Files.createLink(folder.resolve(otherName), folder.resolve(file));
            return true;
        } catch (IOException | UnsupportedOperationException refused) {
            // The caller then makes a copy, which fails clearly if the disk is at fault.
            return false;
        }
    }

    @Override
    public boolean hasOtherName(String file) throws IOException {
        return countsNames() && (int) Files.getAttribute(folder.resolve(file), "unix:nlink") > 1;
    }

    private boolean countsNames() {
        return folder.getFileSystem().supportedFileAttributeViews().contains("unix");
    }

    @Override
    public void syncFolder() throws IOException {
        syncNames(folder);
    }

    @Override
    public long freeBytes() {
        return folder.toFile().getUsableSpace();
    }

    @Override
    public String describe(String file) {
        return folder.resolve(file).toString();
    }

    @Override
    public void close() throws IOException {
        isClosed = true;
        try (lock) {
            readers.invalidateAll();
            for (var channels : List.of(writers, directWriters)) {
                for (String file : channels.keySet()) {
                    closeWriter(file);
                }
            }
        }
    }

    private static ByteBuffer nextPiece(ByteBuffer buffer) {
        return buffer.slice(buffer.position(), Math.min(buffer.remaining(), MAX_TRANSFER_BYTES));
    }

    private NamedChannel readerOf(String file) throws IOException {
        requireOpen();
        try {
            return readers.get(file, _ -> {
                try {
                    return NamedChannel.open(folder.resolve(file), StandardOpenOption.READ);
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
        } catch (UncheckedIOException e) {
            try {
                FileChannel.open(folder, StandardOpenOption.READ).close();
            } catch (IOException alike) {
                throw new NoDescriptorException(describe(file), alike);
            }
            String reason = "cannot open it (" + e.getCause() + ")";
            var failure = e.getCause() instanceof NoSuchFileException
                    ? new NoSuchFileException(describe(file), null, reason)
                    : new FileSystemException(describe(file), null, reason);
            failure.initCause(e);
            throw failure;
        }
    }

    private NamedChannel writerOf(String file) throws IOException {
        requireOpen();
        NamedChannel writer = writers.get(file);
        if (writer == null) {
            writer = NamedChannel.open(folder.resolve(file), StandardOpenOption.WRITE);
            writers.put(file, writer);
        }
        return writer;
    }

    private @Nullable NamedChannel directWriterOf(String file) throws IOException {
        requireOpen();
        NamedChannel writer = directWriters.get(file);
        if (writer == null) {
            try {
                writer = NamedChannel.open(folder.resolve(file), StandardOpenOption.WRITE, directOption());
                directWriters.put(file, writer);
            } catch (IOException | UnsupportedOperationException | ReflectiveOperationException refused) {
                // If the file itself is at fault, the ordinary write says so.
                directBlockBytes = 0;
            }
        }
        return writer;
    }

    /** It is in the optional module jdk.unsupported. */
    private static OpenOption directOption() throws ReflectiveOperationException {
        return (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                .getField("DIRECT")
                .get(null);
    }

    private void requireOpen() throws IOException {
        if (isClosed) {
            throw new FileSystemException(folder.toString(), null, "the data folder is closed");
        }
    }

    private void closeWriter(String file) throws IOException {
        for (var channels : List.of(writers, directWriters)) {
            NamedChannel writer = channels.remove(file);
            if (writer != null) {
                writer.channel().close();
            }
        }
    }

    private static void closeReader(@Nullable NamedChannel reader) {
        try {
            if (reader != null) {
                reader.channel().close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void createDurably(Path folder) throws IOException {
        Path parent = folder.getParent();
        if (parent != null && !Files.isDirectory(folder)) {
            createDurably(parent);
            Files.createDirectories(folder);
            syncNames(parent);
        }
    }

    private static void syncNames(Path folder) throws IOException {
        try (var channel = FileChannel.open(folder, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }
}
