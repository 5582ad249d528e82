package org.tallystick.storage;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.tallystick.consensus.Seat;
import org.tallystick.consensus.durable.History;
import org.tallystick.consensus.durable.Journal;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.RecoveredState;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.storage.device.Disk;
import org.tallystick.storage.device.KeyValueStore;

/**
 * A node's journal and history. One thread appends; any number read. A read sees every append that has returned.
 *
 * <p>Hosts need not drive anything. Indexing and checkpoints go to the executor, which may run them at once, late or
 * never: when they fall too far behind, the appending thread does them itself.
 */
public final class Store implements Journal, History, AutoCloseable {
    private Store() {}

    /**
     * Recovers, or starts an empty store. For real files, use {@link DataFolder}.
     *
     * @param random gives a new store its secret salt
     * @param notes takes what an operator should know, such as damage found
     * @throws StorageException if the folder is another node's or version's, or cannot be written
     */
    public static Store open(Disk disk, KeyValueStore index, Seat seat, StoreOptions options, Executor background,
            RandomGenerator random, Consumer<String> notes) {
        throw new UnsupportedOperationException();
    }

    /** What the replica starts from. It is handed over once, so that the store does not keep it alive. */
    public RecoveredState recovered() {
        throw new UnsupportedOperationException();
    }

    /** Where a certified batch lies. */
    public Optional<BatchLocation> locate(int partition, long height) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void appendAndSync(List<JournalRecord> records) {
        throw new UnsupportedOperationException();
    }

    @Override
    public long height(int partition) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Optional<CertifiedRange> read(int partition, long afterHeight, int softLimitBytes) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Optional<Long> heightOfOffset(int partition, long offset) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Optional<Long> heightOfSequence(int partition, PublisherId publisher, long sequence) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Optional<Long> heightOfLatest(int partition, PublisherId publisher) {
        throw new UnsupportedOperationException();
    }

    /** Takes a checkpoint and closes the disk and the index. To simulate a crash, just drop the store. */
    @Override
    public void close() {}
}
