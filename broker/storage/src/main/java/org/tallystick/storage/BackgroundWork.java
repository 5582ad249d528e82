package org.tallystick.storage;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.storage.archive.Archive;
import org.tallystick.storage.archive.TrimState;
import org.tallystick.storage.device.Disk;
import org.tallystick.storage.device.SpareFiles;
import org.tallystick.storage.journal.JournalFrame;
import org.tallystick.storage.journal.JournalWriter;
import org.tallystick.storage.state.StoreState;

/**
 * Decides when the store's background work is due, and says how far behind it is. The appending thread only hands that work
 * over, however late it is, because votes wait for that thread. What bounds the backlog is that the host heeds {@link
 * #pressure} and {@link #isFull}. Thread-safe.
 */
final class BackgroundWork {
    /** How many tasks there can be at once. With fewer threads than this, one could starve another. */
    static final int MAX_TASKS = 6;

    /**
     * Frames are applied this much at a time, so that a thread wakes seldom, and finds a partition in its cache for all the
     * records of a batch. A reader applies what waits, so more would make it slow.
     */
    private static final int APPLYING_DUE_BYTES = Limits.MIB;

    /** Frames that wait to be applied keep their batches on the heap. */
    private static final int MAX_UNAPPLIED_BYTES = 80 * Limits.MIB;

    /**
     * Extra threads join an archive pass only once it is late, because an archive pass on one thread disturbs the
     * journal's syncs less.
     */
    private static final int ARCHIVE_HELPERS = 2;

    /** Expired files are kept for reuse if the next archive pass is to be expected this soon. */
    private static final int SPARES_WAIT_SECONDS = 8;

    /**
     * After a crash under load, expired history waits this long unless the disk is short. Freeing it would take a fifth of the CPU
     * while publishers wait for code that is not yet compiled. See journal/a-restart-under-load.md.
     */
    private static final long RESTART_MILLIS = 20_000;

    /** A pass leaves this part of its usual size free, for its directories, the index and the votes that are cast meanwhile. */
    private static final int PARTS_FOR_VOTES = 16;

    private static final int JOURNAL_PER_COST = 20;
    private static final int THRIFTY_SECONDS = 10;

    // Shares of the largest backlog. Background writes stop giving way, then pressure begins, and then it is complete.
    private static final double HURRY_FROM = 0.6;
    private static final double PRESSURE_FROM = 0.7;
    private static final double PRESSURE_TO = 0.85;

    private final Disk disk;
    private final StoreOptions options;
    private final JournalWriter writer;
    private final StoreState storeState;
    private final Archive archive;
    private final TrimState droppable;
    private final SpareFiles spareFiles;
    private final BackgroundTask.Work lastArchivePass;
    private final BackgroundTask applying;
    private final BackgroundTask segments;
    private final BackgroundTask archiving;
    private final List<BackgroundTask> helpers;
    private final BackgroundTask reclaiming;
    private final ReplayLimit replayLimit;
    private final AtomicLong journalBytes;

    /** The part of {@link #journalBytes} that was never written. */
    private final long headStartLeftBytes;

    private final AtomicLong journalBytesAtLastCall;

    private volatile boolean hasRoom = true;

    /** As of the last look at the disk. Another program may have taken the reserve, and a pass that finds no room stops the node. */
    private volatile boolean passFits;

    private final WriteFailure writeFailure;
    private volatile boolean isStopped;
    private final AtomicLong restartLeftMillis;

    BackgroundWork(
            Disk disk,
            Seat seat,
            CrashRecovery.Outcome outcome,
            TrimState droppable,
            StoreOptions options,
            Executor executor,
            WriteFailure writeFailure) {
        this.disk = disk;
        this.droppable = droppable;
        this.options = options;
        writer = outcome.writer();
        storeState = outcome.memory();
        archive = outcome.archive();
        spareFiles = outcome.spares();
        // Each member starts at a different fraction of an archive pass. Their journals grow in step, so they
        // would otherwise all archive at once, and no quorum could go round the slow one.
        replayLimit = new ReplayLimit((double) seat.member() / seat.size());
        long headStartBytes = (long) options.archivePassBytes() * seat.member() / seat.size();
        journalBytes = new AtomicLong(Math.max(outcome.unsavedBytes(), headStartBytes));
        headStartLeftBytes = journalBytes.get() - outcome.unsavedBytes();
        journalBytesAtLastCall = new AtomicLong(journalBytes.get());
        restartLeftMillis = new AtomicLong(outcome.unsavedBytes() >= APPLYING_DUE_BYTES ? RESTART_MILLIS : 0);
        lastArchivePass = () -> outcome.memory().lastArchivePass(outcome.archive(), outcome.stateFiles());
        BackgroundTask.Work archivePass = () -> {
            replayLimit.onPassBegun();
            outcome.memory().archivePass(outcome.archive(), outcome.stateFiles());
        };
        applying = new BackgroundTask("applying", storeState::applyQueued, journalBytes::get, executor, writeFailure);
        applying.onDone(journalBytes.get());
        segments = new BackgroundTask("segments", this::prepareSegment, () -> 0, executor, writeFailure);
        archiving = new BackgroundTask("archiving", archivePass, journalBytes::get, executor, writeFailure);
        helpers = Stream.generate(
                        () -> new BackgroundTask("helping", archive::help, journalBytes::get, executor, writeFailure))
                .limit(ARCHIVE_HELPERS)
                .toList();
        reclaiming = new BackgroundTask("reclaiming", this::reclaim, storeState::trimmedBytes, executor, writeFailure);
        this.writeFailure = writeFailure;
        passFits = hasRoomForAPass();
    }

    private boolean hasRoomForAPass() {
        long realBytes = Math.min(archiving.behind(), journalBytes.get() - headStartLeftBytes);
        return writeFailure.guard(disk::freeBytes)
                >= realBytes + storeState.passExtraBytes() + options.archivePassBytes() / PARTS_FOR_VOTES;
    }

    /** On the appending thread. */
    void onAppended(JournalFrame frame) {
        journalBytes.addAndGet(frame.header().frameBytes());
        if (writer.needsSegment()) {
            segments.schedule();
        }
        scheduleWhatIsDue();
    }

    void onTime(long millis, boolean isRoomLeft) {
        hasRoom = isRoomLeft;
        passFits = isRoomLeft || hasRoomForAPass();
        replayLimit.onTime(millis);
        restartLeftMillis.updateAndGet(left -> isRoomLeft ? Math.max(0, left - millis) : 0);
        long bytes = journalBytes.get();
        long perSecond = (bytes - journalBytesAtLastCall.getAndSet(bytes)) * 1000 / Math.max(1, millis);
        boolean isPassNear = perSecond >= options.archivePassBytes() / SPARES_WAIT_SECONDS;
        // A journal whose segments are kept as history has no others to write over, and a sync that grows a file is
        // slow.
        spareFiles.want(isRoomLeft && (isPassNear || archive.isDiskBusy()));
        archive.onTime(millis, perSecond, isRoomLeft);
        // A full store may get no more appends.
        scheduleWhatIsDue();
        if (restartLeftMillis.get() == 0) {
            reclaiming.schedule();
        }
    }

    void scheduleWhatIsDue() {
        applying.scheduleIfBehindBy(APPLYING_DUE_BYTES);
        boolean isTight = archive.isDiskTight();
        long dueBytes = isTight && hasRoom ? thriftyDueBytes() : options.archivePassBytes();
        boolean isDue = archiving.behind() >= dueBytes || replayLimit.isReachedBy(storeState.unsavedSlices());
        if (isDue && passFits) {
            archiving.schedule();
        }
        boolean isUrgent = unsavedShare() >= HURRY_FROM;
        disk.hurry(isUrgent);
        if (isUrgent || (!isTight && archiving.behind() >= dueBytes + options.archivePassBytes() / 4)) {
            helpers.forEach(helper -> helper.scheduleIfBehindBy(options.archivePassBytes() / 16));
        }
        if (restartLeftMillis.get() == 0) {
            reclaiming.scheduleIfBehindBy(options.archivePassBytes() / 8);
        }
    }

    /**
     * An archive pass costs a state file and a block for each partition, so a disk that is short of time gets fewer.
     * The price is a longer replay at a restart, which is why they are not put off for more than some seconds.
     */
    private long thriftyDueBytes() {
        long wanted = Math.min(
                JOURNAL_PER_COST * storeState.archivePassCostBytes(),
                THRIFTY_SECONDS * archive.journalBytesPerSecond());
        return Math.clamp(wanted, options.archivePassBytes(), options.archivePassBytes() * 5L / 2);
    }

    double pressure() {
        return Math.clamp((backlogShare() - PRESSURE_FROM) / (PRESSURE_TO - PRESSURE_FROM), 0, 1);
    }

    boolean isFull() {
        return backlogShare() >= 1;
    }

    long unsavedBytes() {
        return archiving.behind();
    }

    private double backlogShare() {
        return Math.max(unsavedShare(), (double) applying.behind() / MAX_UNAPPLIED_BYTES);
    }

    /** Waiting does not help a pass that finds no room, and the batches that can free some must still get in (P9). */
    private double unsavedShare() {
        return !passFits ? 0 : (double) archiving.behind() / options.maxUnsavedBytes(hasRoom);
    }

    /** From now on only {@link #lastArchivePass} and an archive pass that was due already change the folder. */
    void stop() {
        isStopped = true;
        archive.stopReclaiming();
    }

    void lastArchivePass() throws IOException {
        if (hasRoomForAPass()) {
            disk.hurry(true);
            lastArchivePass.run();
        }
    }

    private void prepareSegment() throws IOException {
        if (!isStopped) {
            writer.prepareSegment(storeState.lastSavedFrame());
        }
    }

    private void reclaim() throws IOException {
        if (!isStopped) {
            storeState.applyQueued();
            archive.reclaim(droppable);
        }
    }
}
