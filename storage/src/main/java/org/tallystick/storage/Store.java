package org.tallystick.storage;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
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
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.proof.CertifiedCheckpoint;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.LogStart;
import org.tallystick.storage.archive.Archive;
import org.tallystick.storage.device.Disk;
import org.tallystick.storage.device.KeyValueStore;
import org.tallystick.storage.device.Spares;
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
 * <p>Moving the journal into the archive, and freeing space, go to the executor. It may run them at once, late or never:
 * when they fall too far behind, the appending thread does them itself. A host only has to call {@link #diskSpace} and
 * {@link #scrub} now and then, and to answer {@link #damage} with {@link #repair}.
 */
public final class Store implements Journal, History, AutoCloseable {
    /** Up to here {@link #afterSync} may apply the frames. Beyond it that would hold up the next sync. */
    private static final int APPLYING_DUE_BYTES = Limits.MIB;

    private static final int APPLYING_LIMIT_BYTES = 32 * Limits.MIB;

    /** They join a checkpoint only when it is slow, as it disturbs the journal's syncs less at a gentler pace. */
    private static final int CHECKPOINT_HELPERS = 2;

    /** Expired files are kept for reuse only if the next checkpoint is to be expected this soon. */
    private static final int SPARES_WAIT_SECONDS = 8;

    private final Disk disk;
    private final KeyValueStore index;
    private final StoreOptions options;
    private final Consumer<String> notes;
    private final JournalWriter writer;
    private final Memory memory;
    private final Archive archive;
    private final Spares spares;
    private final Ranges ranges;
    private final Searches searches;
    private final Proofs proofs;
    private final Scrub scrub;
    private final Repairs repairs;
    private final Chore.Work checkpoint;
    private final Chore applying;
    private final Chore checkpointing;
    private final List<Chore> helpers;
    private final Chore reclaiming;
    private final AtomicLong journalBytes;
    private final AtomicLong journalBytesAtLastCall;
    private final Failure failure;
    private @Nullable RecoveredState recovered;
    private volatile boolean isClosed;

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
        archive = outcome.archive();
        spares = outcome.spares();
        recovered = memory.recovered();
        var blocks = new Blocks(memory, archive);
        ranges = new Ranges(blocks);
        searches = new Searches(blocks);
        proofs = new Proofs(blocks);
        scrub = new Scrub(blocks);
        repairs = new Repairs(blocks);
        // Members' journals grow in step. Out of step, one member's checkpoint delays no quorum.
        long headStart = (long) options.checkpointBytes() * seat.member() / seat.size();
        journalBytes = new AtomicLong(Math.max(outcome.unsavedBytes(), headStart));
        journalBytesAtLastCall = new AtomicLong(journalBytes.get());
        checkpoint = () -> outcome.memory().checkpoint(outcome.archive(), outcome.stateFiles());
        applying = new Chore(memory::catchUp, journalBytes::get, background, failure);
        checkpointing = new Chore(checkpoint, journalBytes::get, background, failure);
        helpers = Stream.generate(() -> new Chore(archive::help, journalBytes::get, background, failure))
                .limit(CHECKPOINT_HELPERS)
                .toList();
        reclaiming = new Chore(this::reclaim, memory::trimmedBytes, background, failure);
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
            return new Store(disk, seat, index, recovery.run(seat.roster(), index), options, background, notes);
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
        Frame frame = failure.guard(() -> writer.append(records, memory.lastSavedFrame()));
        memory.add(frame);
        journalBytes.addAndGet(frame.header().frameBytes());
        applying.keepUp(APPLYING_DUE_BYTES, APPLYING_LIMIT_BYTES);
        // A checkpoint costs a state file and a block for each partition, so a disk that is short of time gets fewer.
        long dueBytes = options.checkpointBytes() * (archive.isDiskTight() ? 3L : 2L) / 2;
        checkpointing.keepUp(dueBytes, 2L * options.checkpointBytes());
        if (checkpointing.behindBytes() >= dueBytes + options.checkpointBytes() / 4) {
            helpers.forEach(helper -> helper.keepUp(options.checkpointBytes() / 16, Long.MAX_VALUE));
        }
        reclaiming.keepUp(options.checkpointBytes() / 8, 16L * options.checkpointBytes());
        failure.throwIfAny();
    }

    @Override
    public void afterSync() {
        long covered = journalBytes.get();
        if (applying.behindBytes() < APPLYING_DUE_BYTES && memory.catchUpIfQuick()) {
            applying.onDone(covered);
        } else {
            applying.schedule();
        }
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
        long bytes = journalBytes.get();
        long perSecond = (bytes - journalBytesAtLastCall.getAndSet(bytes)) * 1000 / Math.max(1, sinceLastCallMillis);
        spares.want(hasRoom && perSecond >= options.checkpointBytes() / SPARES_WAIT_SECONDS);
        archive.onTime(sinceLastCallMillis, perSecond, hasRoom);
        reclaiming.schedule();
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
        try (disk;
                index) {
            if (!failure.hasHappened()) {
                checkpoint.run();
            }
        } catch (IOException e) {
            throw StorageException.cannotUse(disk.describe(""), e);
        }
    }

    private void reclaim() throws IOException {
        if (!isClosed) {
            memory.catchUp();
            archive.reclaim(memory);
        }
    }
}
