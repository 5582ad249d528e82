package org.tallystick.storage;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.tallystick.consensus.Seat;
import org.tallystick.ledger.log.Limits;
import org.tallystick.storage.archive.Archive;
import org.tallystick.storage.device.Disk;
import org.tallystick.storage.device.Spares;
import org.tallystick.storage.journal.JournalWriter;
import org.tallystick.storage.state.Memory;

/**
 * Decides when the store's background work is due, and says how far behind it is. The appending thread only hands that work
 * over, however late it is, because votes wait for that thread. What bounds the backlog is that the host heeds {@link
 * #pressure} and {@link #isFull}. Thread-safe.
 */
final class Housekeeping {
    /** How many tasks there can be at once. With fewer threads than this, one could starve another. */
    static final int CHORES = 6;

    /** Up to here {@link #afterSync} may apply the frames. Beyond it that would hold up the next sync. */
    private static final int APPLYING_DUE_BYTES = Limits.MIB;

    /** Frames that wait to be applied keep their batches on the heap. */
    private static final int MAX_UNAPPLIED_BYTES = 80 * Limits.MIB;

    /** They join a checkpoint only when it is slow, as it disturbs the journal's syncs less at a gentler pace. */
    private static final int CHECKPOINT_HELPERS = 2;

    /** Expired files are kept for reuse only if the next checkpoint is to be expected this soon. */
    private static final int SPARES_WAIT_SECONDS = 8;

    private static final int JOURNAL_PER_COST = 20;
    private static final int THRIFTY_SECONDS = 10;

    // Shares of the largest backlog. Background writes stop giving way, then pressure begins, and then it is complete.
    private static final double HURRY_FROM = 0.6;
    private static final double PRESSURE_FROM = 0.7;
    private static final double PRESSURE_TO = 0.85;

    private final Disk disk;
    private final StoreOptions options;
    private final JournalWriter writer;
    private final Memory memory;
    private final Archive archive;
    private final Spares spares;
    private final Chore.Work lastCheckpoint;
    private final Chore applying;
    private final Chore segments;
    private final Chore checkpointing;
    private final List<Chore> helpers;
    private final Chore reclaiming;
    private final AtomicLong journalBytes;
    private final AtomicLong journalBytesAtLastCall;

    private volatile boolean hasRoom = true;
    private volatile boolean isStopped;

    Housekeeping(
            Disk disk, Seat seat, Recovery.Outcome outcome, StoreOptions options, Executor executor, Failure failure) {
        this.disk = disk;
        this.options = options;
        writer = outcome.writer();
        memory = outcome.memory();
        archive = outcome.archive();
        spares = outcome.spares();
        // Members' journals grow in step. Out of step, one member's checkpoint delays no quorum.
        long headStartBytes = (long) options.checkpointBytes() * seat.member() / seat.size();
        journalBytes = new AtomicLong(Math.max(outcome.unsavedBytes(), headStartBytes));
        journalBytesAtLastCall = new AtomicLong(journalBytes.get());
        lastCheckpoint = () -> outcome.memory().lastCheckpoint(outcome.archive(), outcome.stateFiles());
        Chore.Work checkpoint = () -> outcome.memory().checkpoint(outcome.archive(), outcome.stateFiles());
        applying = new Chore("applying", memory::catchUp, journalBytes::get, executor, failure);
        applying.onDone(journalBytes.get());
        segments = new Chore("segments", this::prepareSegment, () -> 0, executor, failure);
        checkpointing = new Chore("checkpointing", checkpoint, journalBytes::get, executor, failure);
        helpers = Stream.generate(() -> new Chore("helping", archive::help, journalBytes::get, executor, failure))
                .limit(CHECKPOINT_HELPERS)
                .toList();
        reclaiming = new Chore("reclaiming", this::reclaim, memory::trimmedBytes, executor, failure);
    }

    /** On the appending thread. */
    void onAppended(int frameBytes) {
        journalBytes.addAndGet(frameBytes);
        if (writer.needsSegment()) {
            segments.schedule();
        }
        scheduleWhatIsDue();
    }

    /** On the appending thread, once its votes have left. It applies the last frame only if that is quick. */
    void afterSync() {
        long covered = journalBytes.get();
        if (applying.behind() < APPLYING_DUE_BYTES && memory.catchUpIfQuick()) {
            applying.onDone(covered);
        } else {
            applying.schedule();
        }
    }

    void onTime(long millis, boolean isRoomLeft) {
        hasRoom = isRoomLeft;
        long bytes = journalBytes.get();
        long perSecond = (bytes - journalBytesAtLastCall.getAndSet(bytes)) * 1000 / Math.max(1, millis);
        spares.want(isRoomLeft && perSecond >= options.checkpointBytes() / SPARES_WAIT_SECONDS);
        archive.onTime(millis, perSecond, isRoomLeft);
        // A full store may get no more appends.
        scheduleWhatIsDue();
        reclaiming.schedule();
    }

    void scheduleWhatIsDue() {
        applying.scheduleIfBehindBy(APPLYING_DUE_BYTES);
        boolean isTight = archive.isDiskTight();
        long dueBytes = isTight && hasRoom ? thriftyDueBytes() : options.checkpointBytes();
        checkpointing.scheduleIfBehindBy(dueBytes);
        boolean isUrgent = unsavedShare() >= HURRY_FROM;
        disk.hurry(isUrgent);
        if (isUrgent || (!isTight && checkpointing.behind() >= dueBytes + options.checkpointBytes() / 4)) {
            helpers.forEach(helper -> helper.scheduleIfBehindBy(options.checkpointBytes() / 16));
        }
        reclaiming.scheduleIfBehindBy(options.checkpointBytes() / 8);
    }

    /**
     * A checkpoint costs a state file and a block for each partition, so a disk that is short of time gets fewer. The price is a
     * longer replay at a restart, which is why they are not put off for more than some seconds.
     */
    private long thriftyDueBytes() {
        long wanted = Math.min(
                JOURNAL_PER_COST * memory.checkpointCostBytes(), THRIFTY_SECONDS * archive.journalBytesPerSecond());
        return Math.clamp(wanted, options.checkpointBytes(), options.checkpointBytes() * 5L / 2);
    }

    double pressure() {
        return Math.clamp((backlogShare() - PRESSURE_FROM) / (PRESSURE_TO - PRESSURE_FROM), 0, 1);
    }

    boolean isFull() {
        return backlogShare() >= 1;
    }

    long unsavedBytes() {
        return checkpointing.behind();
    }

    private double backlogShare() {
        return Math.max(unsavedShare(), (double) applying.behind() / MAX_UNAPPLIED_BYTES);
    }

    private double unsavedShare() {
        return (double) checkpointing.behind() / options.maxUnsavedBytes(hasRoom);
    }

    /** From now on only {@link #lastCheckpoint} and a checkpoint that was due already change the folder. */
    void stop() {
        isStopped = true;
    }

    void lastCheckpoint() throws IOException {
        disk.hurry(true);
        lastCheckpoint.run();
    }

    private void prepareSegment() throws IOException {
        if (!isStopped) {
            writer.prepareSegment(memory.lastSavedFrame());
        }
    }

    private void reclaim() throws IOException {
        if (!isStopped) {
            memory.catchUp();
            archive.reclaim(memory);
        }
    }
}
