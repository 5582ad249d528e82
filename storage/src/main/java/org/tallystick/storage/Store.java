package org.tallystick.storage;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.DiskSpace;
import org.tallystick.consensus.Seat;
import org.tallystick.consensus.durable.EncodedRange;
import org.tallystick.consensus.durable.History;
import org.tallystick.consensus.durable.Journal;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.RecoveredState;
import org.tallystick.consensus.message.Height;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.InclusionProof;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.SequenceTable;
import org.tallystick.ledger.proof.CertifiedCheckpoint;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.LogStart;
import org.tallystick.storage.device.Disk;
import org.tallystick.storage.device.KeyValueStore;
import org.tallystick.storage.history.Blocks;
import org.tallystick.storage.history.Proofs;
import org.tallystick.storage.history.Ranges;
import org.tallystick.storage.history.Repairs;
import org.tallystick.storage.history.Scrub;
import org.tallystick.storage.history.Searches;
import org.tallystick.storage.journal.Frame;
import org.tallystick.storage.journal.JournalWriter;
import org.tallystick.storage.journal.Stamp;
import org.tallystick.storage.state.Memory;

/**
 * A node's journal and history. One thread appends; any number read. A read sees every append that has returned.
 *
 * <p>All but the append's own write and sync goes to the executor, which may run it at once or late. A host has to slow its
 * publishers down by {@link #pressure}, to append no batches while {@link #isFull}, to call {@link #diskSpace} and {@link
 * #scrub} now and then, and to answer {@link #damage} with {@link #repair}.
 */
public final class Store implements Journal, History, AutoCloseable {
    private final Disk disk;
    private final KeyValueStore index;
    private final StoreOptions options;
    private final Consumer<String> notes;
    private final JournalWriter writer;
    private final Memory memory;
    private final Ranges ranges;
    private final Searches searches;
    private final Proofs proofs;
    private final Scrub scrub;
    private final Repairs repairs;
    private final Housekeeping housekeeping;
    private final Failure failure;
    private @Nullable RecoveredState recovered;
    private boolean isClosed;

    private Store(
            Disk disk,
            Seat seat,
            KeyValueStore index,
            Recovery.Outcome outcome,
            StoreOptions options,
            Executor background,
            Consumer<String> notes) {
        this.disk = disk;
        this.index = index;
        this.options = options;
        this.notes = notes;
        failure = new Failure(disk.describe(""));
        writer = outcome.writer();
        memory = outcome.memory();
        recovered = memory.recovered();
        var blocks = new Blocks(memory, outcome.archive());
        ranges = new Ranges(blocks);
        searches = new Searches(blocks);
        proofs = new Proofs(blocks);
        scrub = new Scrub(blocks);
        repairs = new Repairs(blocks);
        housekeeping = new Housekeeping(disk, seat, outcome, options, background, failure);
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
            var recovery = new Recovery(disk, Stamp.claim(disk, seat, random), options, notes);
            return new Store(
                    disk, seat, index, recovery.run(seat.roster(), index, background), options, background, notes);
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

    /** The records must not change afterwards, as they are applied later. */
    @Override
    public synchronized void appendAndSync(List<JournalRecord> records) {
        if (isClosed) {
            throw new StorageException("The store in " + disk.describe("") + " is closed");
        }
        if (records.isEmpty()) {
            return;
        }
        Frame frame = failure.guard(() -> writer.append(records));
        memory.add(frame);
        housekeeping.onAppended(frame.header().frameBytes());
        failure.throwIfAny();
    }

    @Override
    public void afterSync() {
        housekeeping.afterSync();
    }

    /** From 0 while background work keeps up, to 1 when nothing more should be let in. It never blocks. */
    public double pressure() {
        return housekeeping.pressure();
    }

    /** True while the backlog is at its limit. Votes may still be appended, but no batches. It never blocks. */
    public boolean isFull() {
        return housekeeping.isFull();
    }

    /** For a tool that appends as fast as it can, and has no votes to cast meanwhile. The executor must have its own threads. */
    public void awaitRoom() {
        while (pressure() > 0) {
            failure.throwIfAny();
            housekeeping.scheduleWhatIsDue();
            LockSupport.parkNanos(1_000_000);
        }
    }

    /** About how much journal a restart would replay. */
    public long unsavedBytes() {
        return housekeeping.unsavedBytes();
    }

    /** For a host that calls once a second. */
    public DiskSpace diskSpace() {
        return diskSpace(1000);
    }

    /**
     * Call it at least about once a second: it is all the clock that the store has. It also has the executor free space, which
     * nothing else would on an idle node.
     */
    public DiskSpace diskSpace(long sinceLastCallMillis) {
        long free = freeBytes();
        boolean hasRoom = free >= 2 * options.reserveBytes();
        housekeeping.onTime(sinceLastCallMillis, hasRoom);
        return free < options.reserveBytes() ? DiskSpace.EXHAUSTED : hasRoom ? DiskSpace.ENOUGH : DiskSpace.LOW;
    }

    public long freeBytes() {
        return failure.guard(disk::freeBytes);
    }

    /** Reads about this much more of the log, going on from last time, also across a restart. It adds to {@link #damage}. */
    public ScrubProgress scrub(int maxBytes) {
        return failure.guard(() -> scrub.step(maxBytes, notes));
    }

    /** The heights after which to ask peers for a good copy. An item goes when it is repaired or trimmed. */
    public List<Height> damage() {
        return repairs.damage();
    }

    /**
     * Stores a good copy of damaged batches. Returns false if they are not damaged, or cannot be placed yet.
     *
     * @param range which the caller has verified
     * @param start the verified trim point that came with it, if any
     */
    public boolean repair(CertifiedRange range, @Nullable LogStart start) {
        return failure.guard(() -> repairs.repair(range, start));
    }

    /** Where a certified batch lies now. Empty if it is trimmed, or for the moment only in memory and the state file. */
    public Optional<BatchLocation> locate(int partition, long height) {
        return ranges.locate(partition, height);
    }

    @Override
    public long height(int partition) {
        return memory.bounds(partition).head().height();
    }

    @Override
    public long startHeight(int partition) {
        return memory.bounds(partition).start().height();
    }

    @Override
    public Optional<CertifiedRange> read(int partition, long afterHeight, int softLimitBytes) {
        return ranges.read(partition, afterHeight, softLimitBytes);
    }

    @Override
    public Optional<EncodedRange> readEncoded(
            Encodable prefix, int partition, long afterHeight, long untilHeight, int softLimitBytes) {
        return ranges.readEncoded(prefix, partition, afterHeight, untilHeight, softLimitBytes);
    }

    @Override
    public Optional<CertifiedCheckpoint> checkpoint(int partition) {
        return proofs.checkpoint(partition);
    }

    @Override
    public Optional<LogStart> logStart(int partition) {
        return proofs.logStart(partition);
    }

    @Override
    public Optional<InclusionProof> proveHistory(int partition, long height, long size) {
        return proofs.proveHistory(partition, height, size);
    }

    @Override
    public Optional<Long> heightOfTime(int partition, long timeMillis) {
        return searches.heightOfTime(partition, timeMillis);
    }

    @Override
    public Optional<Long> heightOfOffset(int partition, long offset) {
        return searches.heightOfOffset(partition, offset);
    }

    @Override
    public Optional<Long> heightOfSequence(int partition, PublisherId publisher, long sequence) {
        return searches.heightOfSequence(partition, publisher, sequence);
    }

    @Override
    public Optional<Long> heightOfCheckpoint(int partition, long timeMillis) {
        return searches.heightOfCheckpoint(partition, timeMillis);
    }

    @Override
    public Optional<SequenceTable> sequencesBefore(int partition, long height) {
        return proofs.sequencesBefore(partition, height);
    }

    @Override
    public Optional<Long> heightOfLatest(int partition, PublisherId publisher) {
        return searches.heightOfLatest(partition, publisher);
    }

    /** Empties the journal into the archive, and closes the disk and the index. To simulate a crash, just drop the store. */
    @Override
    public synchronized void close() {
        if (isClosed) {
            return;
        }
        isClosed = true;
        housekeeping.stop();
        try (disk;
                index) {
            if (!failure.hasHappened()) {
                housekeeping.lastCheckpoint();
            }
        } catch (IOException e) {
            throw StorageException.cannotUse(disk.describe(""), e);
        }
    }
}
