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
    public void sent(ObservedMessage observedMessage, long atMs) {
        append(
                observedMessage,
                eventBlock -> eventBlock
                        .start(EventKind.SENT)
                        .message(observedMessage)
                        .number(atMs));
    }

    @Override
    public void acknowledged(ObservedMessage observedMessage, long offset, long chainHash, long atMs) {
        append(
                observedMessage,
                eventBlock -> eventBlock
                        .start(EventKind.ACKNOWLEDGED)
                        .message(observedMessage)
                        .number(offset)
                        .fingerprint(chainHash)
                        .number(atMs));
    }

    @Override
    public void failed(ObservedMessage observedMessage, String error) {
        append(
                observedMessage,
                eventBlock -> eventBlock
                        .start(EventKind.FAILED)
                        .message(observedMessage)
                        .blob(error.getBytes(StandardCharsets.UTF_8)));
    }

    @Override
    public void abandoned(ObservedMessage observedMessage) {
        append(
                observedMessage,
                eventBlock -> eventBlock.start(EventKind.ABANDONED).message(observedMessage));
    }

    @Override
    public void givenUp(ObservedMessage observedMessage, boolean isAbsent) {
        append(
                observedMessage,
                eventBlock -> eventBlock
                        .start(EventKind.GIVEN_UP)
                        .message(observedMessage)
                        .number(isAbsent ? 1 : 0));
    }

    @Override
    public void origin(ObservedMessage observedMessage, long origin) {
        append(
                observedMessage,
                eventBlock -> eventBlock
                        .start(EventKind.ORIGIN)
                        .message(observedMessage)
                        .fingerprint(origin));
    }

    @Override
    public void attributed(ObservedMessage observedMessage, long origin) {
        append(
                observedMessage,
                eventBlock -> eventBlock
                        .start(EventKind.ATTRIBUTED)
                        .message(observedMessage)
                        .fingerprint(origin));
    }

    @Override
    public void receipt(ObservedMessage observedMessage, long offset, long chainHash, byte[] receipt) {
        append(
                observedMessage,
                eventBlock -> eventBlock
                        .start(EventKind.RECEIPT)
                        .message(observedMessage)
                        .number(offset)
                        .fingerprint(chainHash)
                        .blob(receipt));
    }

    @Override
    public void subscribed(int subscriber, int partition, long fromOffset) {
        append(
                shardOf(partition),
                eventBlock -> eventBlock
                        .start(EventKind.SUBSCRIBED)
                        .number(subscriber)
                        .number(partition)
                        .number(fromOffset));
    }

    @Override
    public void accepted(int subscriber, ObservedMessage observedMessage, long offset, long chainHash) {
        read(EventKind.ACCEPTED, subscriber, observedMessage, offset, chainHash);
    }

    @Override
    public void gapReported(int subscriber, int partition, long resumeOffset, long atMs) {
        gap(EventKind.GAP_REPORTED, subscriber, partition, resumeOffset, atMs);
    }

    @Override
    public void readBack(int member, ObservedMessage observedMessage, long offset, long chainHash) {
        read(EventKind.READ_BACK, member, observedMessage, offset, chainHash);
    }

    @Override
    public void readBackGap(int member, int partition, long resumeOffset, long atMs) {
        gap(EventKind.READ_BACK_GAP, member, partition, resumeOffset, atMs);
    }

    @Override
    public void fault(FaultPeriod faultPeriod) {
        append(EventBlock.RUN_SHARD, eventBlock -> {
            eventBlock
                    .start(EventKind.FAULT)
                    .number(faultPeriod.effect().ordinal())
                    .number(faultPeriod.members().size());
            faultPeriod.members().forEach(eventBlock::number);
            eventBlock.number(faultPeriod.fromMs()).number(faultPeriod.toMs());
        });
    }

    @Override
    public void ended(long atMs) {
        append(
                EventBlock.RUN_SHARD,
                eventBlock -> eventBlock.start(EventKind.ENDED).number(atMs));
    }

    /** Throws if any write failed, and then leaves the file marked as incomplete. */
    @Override
    public void close() {
        if (closed) {
            return;
        }
        closed = true;
        for (int shard = 0; shard < blocks.length; shard++) {
            EventBlock eventBlock = blocks[shard];
            synchronized (eventBlock) {
                if (!eventBlock.isEmpty()) {
                    write(eventBlock.drain(shard));
                }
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

    private void read(EventKind eventKind, int reader, ObservedMessage observedMessage, long offset, long chainHash) {
        append(
                observedMessage,
                eventBlock -> eventBlock
                        .start(eventKind)
                        .number(reader)
                        .message(observedMessage)
                        .number(offset)
                        .fingerprint(chainHash));
    }

    private void gap(EventKind eventKind, int reader, int partition, long offset, long atMs) {
        append(
                shardOf(partition),
                eventBlock -> eventBlock
                        .start(eventKind)
                        .number(reader)
                        .number(partition)
                        .number(offset)
                        .number(atMs));
    }

    private static int shardOf(int partition) {
        return Math.floorMod(partition, EventBlock.PARTITION_SHARDS);
    }

    private void append(ObservedMessage observedMessage, Consumer<EventBlock> event) {
        append(shardOf(observedMessage.partition()), event);
    }

    private void append(int shard, Consumer<EventBlock> event) {
        EventBlock eventBlock = blocks[shard];
        synchronized (eventBlock) {
            if (closed) {
                return;
            }
            event.accept(eventBlock);
            if (eventBlock.isFull()) {
                write(eventBlock.drain(shard));
            }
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
