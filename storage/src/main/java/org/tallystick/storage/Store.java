package org.tallystick.storage;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.Seat;
import org.tallystick.consensus.durable.History;
import org.tallystick.consensus.durable.Journal;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.RecoveredState;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.storage.device.Disk;
import org.tallystick.storage.device.KeyValueStore;
import org.tallystick.storage.index.Index;
import org.tallystick.storage.index.IndexedHistory;
import org.tallystick.storage.journal.Frame;
import org.tallystick.storage.journal.JournalWriter;
import org.tallystick.storage.journal.Stamp;

/**
 * A node's journal and history. One thread appends; any number read. A read sees every append that has returned.
 *
 * <p>Hosts need not drive anything. Indexing and checkpoints go to the executor, which may run them at once, late or
 * never: when they fall too far behind, the appending thread does them itself.
 */
public final class Store implements Journal, History, AutoCloseable {
    /** Enough to be worth waking a thread, and little enough that a reader who applies it is not held up. */
    private static final int INDEXING_DUE_BYTES = 128 * Limits.KIB;

    private static final int INDEXING_LIMIT_BYTES = 32 * Limits.MIB;

    private final Disk disk;
    private final KeyValueStore keyValues;
    private final JournalWriter writer;
    private final Index index;
    private final IndexedHistory history;
    private final Chore indexing;
    private final Chore checkpointing;
    private @Nullable RecoveredState recovered;
    private @Nullable StorageException failure;
    private boolean isClosed;

    private Store(
            Disk disk, KeyValueStore keyValues, Recovery.Outcome outcome, StoreOptions options, Executor background) {
        this.disk = disk;
        this.keyValues = keyValues;
        writer = outcome.writer();
        index = outcome.index();
        recovered = outcome.state();
        history = new IndexedHistory(disk, index);
        indexing = new Chore(index::catchUp, INDEXING_DUE_BYTES, INDEXING_LIMIT_BYTES, background);
        checkpointing =
                new Chore(index::checkpoint, options.checkpointBytes(), 2L * options.checkpointBytes(), background);
    }

    /**
     * Recovers, or starts an empty store. For real files, use {@link DataFolder}.
     *
     * @param random gives a new store its secret salt
     * @param notes takes what an operator should know, such as damage found
     * @throws StorageException if the folder is another node's or version's, or cannot be written
     */
    public static Store open(
            Disk disk,
            KeyValueStore index,
            Seat seat,
            StoreOptions options,
            Executor background,
            RandomGenerator random,
            Consumer<String> notes) {
        try {
            var recovery = new Recovery(disk, index, Stamp.claim(disk, seat, random), options, notes);
            return new Store(disk, index, recovery.run(), options, background);
        } catch (IOException | MalformedException e) {
            throw StorageException.cannotUse(disk.describe(""), e);
        }
    }

    /** What the replica starts from. It is handed over once, so that the store does not keep it alive. */
    public synchronized RecoveredState recovered() {
        RecoveredState state = Objects.requireNonNull(recovered, "The recovered state was handed over already");
        recovered = null;
        return state;
    }

    /** Where a certified batch lies. */
    public Optional<BatchLocation> locate(int partition, long height) {
        return history.locate(partition, height);
    }

    /** The records must not change afterwards, as they are indexed later. */
    @Override
    public synchronized void appendAndSync(List<JournalRecord> records) {
        if (failure != null) {
            // After a failed sync the kernel may have dropped the pages, and a second sync would then report success.
            throw failure;
        }
        if (isClosed) {
            throw new StorageException("The store in " + disk.describe("") + " is closed");
        }
        if (records.isEmpty()) {
            return;
        }
        try {
            Frame frame = writer.append(records);
            index.add(frame);
            indexing.onWritten(frame.header().frameBytes());
            checkpointing.onWritten(frame.header().frameBytes());
        } catch (IOException e) {
            failure = StorageException.cannotUse(disk.describe(""), e);
            throw failure;
        }
    }

    @Override
    public long height(int partition) {
        return history.height(partition);
    }

    @Override
    public Optional<CertifiedRange> read(int partition, long afterHeight, int softLimitBytes) {
        return history.read(partition, afterHeight, softLimitBytes);
    }

    @Override
    public Optional<Long> heightOfOffset(int partition, long offset) {
        return history.heightOfOffset(partition, offset);
    }

    @Override
    public Optional<Long> heightOfSequence(int partition, PublisherId publisher, long sequence) {
        return history.heightOfSequence(partition, publisher, sequence);
    }

    @Override
    public Optional<Long> heightOfLatest(int partition, PublisherId publisher) {
        return history.heightOfLatest(partition, publisher);
    }

    /** Takes a checkpoint and closes the disk and the index. To simulate a crash, just drop the store. */
    @Override
    public synchronized void close() {
        if (isClosed) {
            return;
        }
        isClosed = true;
        try (disk;
                keyValues) {
            if (failure == null) {
                index.checkpoint();
            }
        } catch (IOException e) {
            throw StorageException.cannotUse(disk.describe(""), e);
        }
    }
}
