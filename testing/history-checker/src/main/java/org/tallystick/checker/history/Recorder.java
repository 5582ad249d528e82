package org.tallystick.checker.history;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Appends events to one history file, at about 26 bytes each. Any number of threads may share a recorder. It must be
 * closed, and drops events that arrive after that, such as late answers during shutdown.
 */
public final class Recorder implements Events, AutoCloseable {
    static final String SUFFIX = ".history";

    private final Path path;
    // A stream rather than a channel, which would close if a recording thread were interrupted.
    private final FileOutputStream file;
    private final EventBlock[] blocks = new EventBlock[EventBlock.RUN_SHARD + 1];
    private volatile boolean closed;
    private volatile @Nullable IOException failure;

    private Recorder(Path path) throws IOException {
        this.path = path;
        this.file = new FileOutputStream(Files.createFile(path).toFile());
        Arrays.setAll(blocks, shard -> new EventBlock());
    }

    /** Creates {@code NAME.history} in the directory. The name must be unique in the run. */
    public static Recorder create(Path directory, String name) throws IOException {
        return new Recorder(Files.createDirectories(directory).resolve(name + SUFFIX));
    }

    @Override
    public void sent(ObservedMessage message, long atMs) {
        append(message, block -> block.start(EventKind.SENT).message(message).number(atMs));
    }

    @Override
    public void acknowledged(ObservedMessage message, long offset, long chainHash, long atMs) {
        append(
                message,
                block -> block.start(EventKind.ACKNOWLEDGED)
                        .message(message)
                        .number(offset)
                        .fingerprint(chainHash)
                        .number(atMs));
    }

    @Override
    public void failed(ObservedMessage message, String error) {
        append(
                message,
                block -> block.start(EventKind.FAILED).message(message).blob(error.getBytes(StandardCharsets.UTF_8)));
    }

    @Override
    public void abandoned(ObservedMessage message) {
        append(message, block -> block.start(EventKind.ABANDONED).message(message));
    }

    @Override
    public void givenUp(ObservedMessage message, boolean isAbsent) {
        append(
                message,
                block -> block.start(EventKind.GIVEN_UP).message(message).number(isAbsent ? 1 : 0));
    }

    @Override
    public void origin(ObservedMessage message, long origin) {
        append(message, block -> block.start(EventKind.ORIGIN).message(message).fingerprint(origin));
    }

    @Override
    public void attributed(ObservedMessage message, long origin) {
        append(
                message,
                block -> block.start(EventKind.ATTRIBUTED).message(message).fingerprint(origin));
    }

    @Override
    public void receipt(ObservedMessage message, long offset, long chainHash, byte[] receipt) {
        append(
                message,
                block -> block.start(EventKind.RECEIPT)
                        .message(message)
                        .number(offset)
                        .fingerprint(chainHash)
                        .blob(receipt));
    }

    @Override
    public void subscribed(int subscriber, int partition, long fromOffset) {
        append(
                shardOf(partition),
                block -> block.start(EventKind.SUBSCRIBED)
                        .number(subscriber)
                        .number(partition)
                        .number(fromOffset));
    }

    @Override
    public void accepted(int subscriber, ObservedMessage message, long offset, long chainHash) {
        read(EventKind.ACCEPTED, subscriber, message, offset, chainHash);
    }

    @Override
    public void gapReported(int subscriber, int partition, long resumeOffset, long atMs) {
        gap(EventKind.GAP_REPORTED, subscriber, partition, resumeOffset, atMs);
    }

    @Override
    public void readBack(int member, ObservedMessage message, long offset, long chainHash) {
        read(EventKind.READ_BACK, member, message, offset, chainHash);
    }

    @Override
    public void readBackGap(int member, int partition, long resumeOffset, long atMs) {
        gap(EventKind.READ_BACK_GAP, member, partition, resumeOffset, atMs);
    }

    @Override
    public void fault(FaultPeriod fault) {
        append(EventBlock.RUN_SHARD, block -> {
            block.start(EventKind.FAULT)
                    .number(fault.effect().ordinal())
                    .number(fault.members().size());
            fault.members().forEach(block::number);
            block.number(fault.fromMs()).number(fault.toMs());
        });
    }

    @Override
    public void ended(long atMs) {
        append(EventBlock.RUN_SHARD, block -> block.start(EventKind.ENDED).number(atMs));
    }

    /** Throws if any write failed, and then leaves the file marked as incomplete. */
    @Override
    public void close() {
        if (closed) {
            return;
        }
        closed = true;
        for (int shard = 0; shard < blocks.length; shard++) {
            EventBlock block = blocks[shard];
            block.lock.lock();
            try {
                if (!block.isEmpty()) {
                    write(block.drain(shard));
                }
            } finally {
                block.lock.unlock();
            }
        }
        write(new EventBlock().drain(EventBlock.CLOSING));
        try (file) {
            IOException failed = failure;
            if (failed != null) {
                throw failed;
            }
        } catch (IOException e) {
            throw new UncheckedIOException(
                    "Could not write " + path + ", so the run cannot be judged. Check the free disk space.", e);
        }
    }

    private void read(EventKind kind, int reader, ObservedMessage message, long offset, long chainHash) {
        append(
                message,
                block -> block.start(kind)
                        .number(reader)
                        .message(message)
                        .number(offset)
                        .fingerprint(chainHash));
    }

    private void gap(EventKind kind, int reader, int partition, long offset, long atMs) {
        append(
                shardOf(partition),
                block -> block.start(kind)
                        .number(reader)
                        .number(partition)
                        .number(offset)
                        .number(atMs));
    }

    private static int shardOf(int partition) {
        return Math.floorMod(partition, EventBlock.PARTITION_SHARDS);
    }

    private void append(ObservedMessage message, Consumer<EventBlock> event) {
        append(shardOf(message.partition()), event);
    }

    private void append(int shard, Consumer<EventBlock> event) {
        EventBlock block = blocks[shard];
        block.lock.lock();
        try {
            if (closed) {
                return;
            }
            event.accept(block);
            if (block.isFull()) {
                write(block.drain(shard));
            }
        } finally {
            block.lock.unlock();
        }
    }

    private synchronized void write(ByteBuffer block) {
        if (failure != null) {
            return;
        }
        try {
            file.write(block.array(), block.arrayOffset(), block.limit());
        } catch (IOException e) {
            // Callers are often a library's callbacks, which would swallow an exception. close() reports it.
            failure = e;
        }
    }
}
