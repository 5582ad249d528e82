package org.tallystick.storage;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.durable.CertifiedBatch;
import org.tallystick.consensus.durable.EncodedRange;
import org.tallystick.consensus.durable.HeightSpan;
import org.tallystick.consensus.durable.History;
import org.tallystick.consensus.durable.Journal;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.RecoveredState;
import org.tallystick.consensus.durable.SoundStart;
import org.tallystick.consensus.env.DiskSpace;
import org.tallystick.consensus.message.Height;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.InclusionProof;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.FormatLevel;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.SequenceTable;
import org.tallystick.ledger.proof.CertifiedCheckpoint;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.LogStart;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.storage.archive.BatchLocation;
import org.tallystick.storage.device.Disk;
import org.tallystick.storage.device.KeyValueStore;
import org.tallystick.storage.device.StorageException;
import org.tallystick.storage.history.BlockLocator;
import org.tallystick.storage.history.HeightSearch;
import org.tallystick.storage.history.HistoryProofs;
import org.tallystick.storage.history.HistoryRepair;
import org.tallystick.storage.history.HistoryScrub;
import org.tallystick.storage.history.HoleList;
import org.tallystick.storage.history.HoleSurvey;
import org.tallystick.storage.history.LocalLog;
import org.tallystick.storage.history.RangeReader;
import org.tallystick.storage.history.ScrubProgress;
import org.tallystick.storage.history.SetAside;
import org.tallystick.storage.journal.AppNumbers;
import org.tallystick.storage.journal.FolderStamp;
import org.tallystick.storage.journal.JournalFrame;
import org.tallystick.storage.journal.JournalWriter;
import org.tallystick.storage.state.StoreState;

/**
 * A node's journal and history. One thread appends; any number read. A read sees every append that has returned.
 *
 * <p>All but the append's own write and sync goes to the executor, which may run it at once or late. A host has to slow its
 * publishers down by {@link #pressure}, to append no batches while {@link #isFull}, to call {@link #diskSpace} and {@link
 * #historyScrub} now and then, and to answer {@link #damage} with {@link #repair}.
 */
public final class Store implements Journal, History, AutoCloseable {
    private final Disk disk;
    private final KeyValueStore index;
    private final StoreOptions options;
    private final Consumer<String> notes;
    private final StoreState storeState;
    private final BlockLocator blocks;
    private final RangeReader rangeReader;
    private final HeightSearch heightSearch;
    private final HistoryProofs historyProofs;
    private final HistoryScrub historyScrub;
    private final HoleSurvey holeSurvey;
    private final HistoryRepair historyRepair;
    private final LocalLog localLog;
    private final BackgroundWork backgroundWork;
    private final WriteFailure writeFailure;
    private final FolderStamp stamp;
    private final JournalWriter journalWriter;
    private @Nullable RecoveredState recovered;
    private volatile Runnable onSynced = () -> {};
    private boolean isClosed;
    private int stampedLevel = FormatLevel.LOWEST_RUN;

    private Store(
            Disk disk,
            Seat seat,
            KeyValueStore index,
            CrashRecovery.Outcome outcome,
            StoreOptions options,
            Executor background,
            Consumer<String> notes) {
        this.disk = disk;
        this.index = index;
        this.options = options;
        this.notes = notes;
        writeFailure = new WriteFailure(disk.describe(""));
        stamp = outcome.stamp();
        journalWriter = outcome.writer();
        storeState = outcome.memory();
        recovered = storeState.recovered();
        blocks = new BlockLocator(storeState, outcome.archive());
        rangeReader = new RangeReader(blocks);
        heightSearch = new HeightSearch(blocks);
        historyProofs = new HistoryProofs(blocks);
        historyScrub = new HistoryScrub(blocks, outcome.stateFiles(), disk, outcome.stamp(), () -> append(List.of()));
        holeSurvey = new HoleSurvey(blocks);
        localLog = new LocalLog(blocks);
        historyRepair = new HistoryRepair(blocks, localLog);
        backgroundWork = new BackgroundWork(disk, seat, outcome, localLog, options, background, writeFailure);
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
            var crashRecovery = new CrashRecovery(disk, FolderStamp.claim(disk, seat, random), options, notes);
            return new Store(
                    disk, seat, index, crashRecovery.run(seat.roster(), index, background), options, background, notes);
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
        if (isClosed || !records.isEmpty()) {
            append(records);
        }
    }

    /** Does part of the next append's work now, on the guess that it will begin with these records. Nothing is stored before that append. */
    public synchronized void writeAhead(List<JournalRecord> records) {
        if (!isClosed) {
            var _ = writeFailure.guard(() -> {
                storeState.writeAhead(records);
                return true;
            });
        }
    }

    private synchronized void append(List<JournalRecord> records) {
        if (isClosed) {
            throw new StorageException("The store in " + disk.describe("") + " is closed");
        }
        JournalFrame frame = writeFailure.guard(() -> {
            raiseStampFor(records);
            return storeState.append(records);
        });
        onSynced.run();
        backgroundWork.onAppended(frame);
        writeFailure.throwIfAny();
    }

    private void raiseStampFor(List<JournalRecord> records) throws IOException {
        for (int i = 0; i < records.size() && stampedLevel < FormatLevel.LATEST; i++) {
            List<Batch> batches = switch (records.get(i)) {
                case JournalRecord.Backed backed ->
                    backed.held().stream().mapToObj(backed.batches()::get).toList();
                case JournalRecord.Held held -> List.of(held.batch());
                default -> List.of();
            };
            for (Batch batch : batches) {
                if (batch.level() > stampedLevel) {
                    stamp.raiseFor(batch.level(), disk);
                    stampedLevel = batch.level();
                }
            }
        }
    }

    /**
     * The number of the journal's last synced frame. It falls only if the folder loses some. Once the store has failed, no later frame's
     * append returns. It never blocks.
     */
    public long lastFrame() {
        return journalWriter.lastSequence();
    }

    /** It runs on the appending thread, once {@link #lastFrame} has risen, and before anything can rest on that frame. It must not block. */
    public void afterEachSync(Runnable task) {
        onSynced = task;
    }

    /** For a host on real files, now and then, since an idle store syncs nothing. See {@link Disk#checkOpenFiles}. */
    public void checkOpenFiles() {
        var _ = writeFailure.guard(() -> {
            disk.checkOpenFiles();
            return true;
        });
    }

    /** From 0 while background work keeps up, to 1 when nothing more should be let in. It never blocks. */
    public double pressure() {
        return backgroundWork.pressure();
    }

    /** True while the backlog is at its limit. Votes may still be appended, but no batches. It never blocks. */
    public boolean isFull() {
        return backgroundWork.isFull();
    }

    /** For a tool that appends as fast as it can, and has no votes to cast meanwhile. The executor must have its own threads. */
    public void awaitRoom() {
        while (pressure() > 0) {
            writeFailure.throwIfAny();
            backgroundWork.scheduleWhatIsDue();
            LockSupport.parkNanos(1_000_000);
        }
    }

    /** About how much journal a restart would replay. */
    public long unsavedBytes() {
        return backgroundWork.unsavedBytes();
    }

    /**
     * Call it at least about once a second: it is all the clock that the store has. It also has the executor free space, which
     * nothing else would on an idle node.
     *
     * @throws StorageException also if a reader has met rot in the index. No peer can repair that, and a restart does (O5)
     */
    public DiskSpace diskSpace(long sinceLastCallMillis) {
        try {
            index.requireUndamaged();
        } catch (IOException e) {
            throw writeFailure.record(e);
        }
        long free = freeBytes() - passBytesBeyondReserve();
        boolean hasRoom = free >= 2 * options.reserveBytes();
        backgroundWork.onTime(sinceLastCallMillis, hasRoom);
        return free < options.reserveBytes() ? DiskSpace.EXHAUSTED : hasRoom ? DiskSpace.ENOUGH : DiskSpace.LOW;
    }

    /**
     * The reserve allows for a pass that writes as much as the longest journal. Small messages grow severalfold when they are
     * unpacked, and a state file can be large, so what a pass will write beyond that is as good as taken (P9).
     */
    private long passBytesBeyondReserve() {
        long unusedBytes = Math.max(0, options.maxUnsavedBytes(false) - unsavedBytes());
        return Math.max(0, storeState.passExtraBytes() - unusedBytes);
    }

    public long freeBytes() {
        return writeFailure.guard(disk::freeBytes);
    }

    /** Reads about this much more of the log, going on from last time, also across a restart. It adds to {@link #damage}. */
    public ScrubProgress scrub(int maxBytes) {
        return writeFailure.guard(() -> historyScrub.step(maxBytes, notes));
    }

    /** Looks for missing history in so many more blocks' places, and adds it to {@link #damage}. True once it has looked everywhere. */
    public boolean findHoles(int lookUps) {
        return holeSurvey.step(lookUps);
    }

    /** For cold history. */
    public HoleSurvey holeSurvey() {
        return holeSurvey;
    }

    /** Adds the height to {@link #damage}, unless some one copy of its block is whole. */
    public void listIfDamaged(int partition, long height) {
        historyRepair.isReadable(partition, height, height);
    }

    /** The heights after which to ask peers for a good copy. An item goes when it is repaired or trimmed. */
    public List<Height> damage() {
        return historyRepair.damage();
    }

    /** True if that item of {@link #damage} is whole, and waits only because a recovery has given up its certificate. */
    public boolean lacksOnlyACertificate(Height listed) {
        return historyRepair.lacksOnlyACertificate(listed);
    }

    /**
     * Stores a good copy of damaged batches. Returns false if they are not damaged, cannot be placed yet, or find no room.
     *
     * @param range which the caller has verified
     * @param start the verified trim point that came with it, if any
     */
    public boolean repair(CertifiedRange range, @Nullable LogStart start) {
        return !repair(List.of(new HistoryRepair.Copy(range, start))).isEmpty();
    }

    /** The same for several at once. Returns those that were needed and are now stored. */
    public List<HistoryRepair.Copy> repair(List<HistoryRepair.Copy> copies) {
        return hasRoomForRepairs() ? writeFailure.guard(() -> historyRepair.repair(copies)) : List.of();
    }

    /** Repairs can bring more than the disk holds, so like batches they leave the reserve alone. */
    public boolean hasRoomForRepairs() {
        return freeBytes() - passBytesBeyondReserve() >= options.reserveBytes();
    }

    /** For cold history. */
    public LocalLog localLog() {
        return localLog;
    }

    /** True well before {@link #diskSpace} is low. */
    public boolean isShortOfSpace() {
        return freeBytes() < 8 * options.reserveBytes();
    }

    /** Where a certified batch lies now. Empty if it is trimmed, or for the moment only in memory and the state file. */
    public Optional<BatchLocation> locate(int partition, long height) {
        return rangeReader.locate(partition, height);
    }

    @Override
    public long height(int partition) {
        return storeState.bounds(partition).head().height();
    }

    @Override
    public long startHeight(int partition) {
        return storeState.bounds(partition).start().height();
    }

    @Override
    public Optional<CertifiedRange> read(int partition, long afterHeight, int softLimitBytes) {
        return rangeReader.read(partition, afterHeight, softLimitBytes);
    }

    /** See {@link SetAside#in}. It reads all those files. */
    public SortedMap<Integer, SetAside> setAside(SetAside.OthersApps others, Predicate<QuorumProof> counts)
            throws IOException {
        return SetAside.in(disk, stamp, storeState.appNumbers(), others, counts);
    }

    public List<AppNumbers.App> numberedApps() {
        return storeState.appNumbers().all();
    }

    @Override
    public Optional<CertifiedRange> salvage(int partition, long afterHeight) {
        return rangeReader.salvage(partition, afterHeight);
    }

    @Override
    public List<Batch> salvageBatches(int partition, long afterHeight) {
        return rangeReader.salvageBatches(partition, afterHeight);
    }

    @Override
    public Map<Integer, List<HeightSpan>> holes(Map<Integer, Long> coldEnds) {
        return new HoleList(blocks).find(coldEnds);
    }

    @Override
    public Optional<SoundStart> soundStart(int partition, long afterHeight) {
        return rangeReader.soundStart(partition, afterHeight);
    }

    @Override
    public Optional<CertifiedBatch> readBatch(int partition, long height) {
        return rangeReader.readBatch(partition, height);
    }

    @Override
    public Optional<EncodedRange> readEncoded(int partition, long afterHeight, long untilHeight, int softLimitBytes) {
        return rangeReader.readEncoded(partition, afterHeight, untilHeight, softLimitBytes);
    }

    @Override
    public Optional<CertifiedCheckpoint> checkpoint(int partition) {
        return historyProofs.checkpoint(partition);
    }

    @Override
    public Optional<CertifiedCheckpoint> ownCheckpoint(int partition) {
        return historyProofs.ownCheckpoint(partition);
    }

    @Override
    public Optional<LogStart> logStart(int partition) {
        return historyProofs.logStart(partition);
    }

    @Override
    public Optional<InclusionProof> proveHistory(int partition, long height, long size) {
        return historyProofs.proveHistory(partition, height, size);
    }

    @Override
    public Optional<Long> heightOfTime(int partition, long timeMillis) {
        return heightSearch.heightOfTime(partition, timeMillis);
    }

    @Override
    public Optional<Long> heightOfOffset(int partition, long offset) {
        return heightSearch.heightOfOffset(partition, offset);
    }

    @Override
    public Optional<Long> heightOfSequence(int partition, PublisherId publisher, long sequence) {
        return heightSearch.heightOfSequence(partition, publisher, sequence);
    }

    @Override
    public Optional<Long> heightOfCheckpoint(int partition, long timeMillis) {
        return heightSearch.heightOfCheckpoint(partition, timeMillis);
    }

    @Override
    public Optional<SequenceTable> sequencesBefore(int partition, long height) {
        return historyProofs.sequencesBefore(partition, height);
    }

    @Override
    public Optional<Long> heightOfLatest(int partition, PublisherId publisher) {
        return heightSearch.heightOfLatest(partition, publisher);
    }

    /** Empties the journal into the archive, and closes the disk and the index. To simulate a crash, just drop the store. */
    @Override
    public synchronized void close() {
        if (isClosed) {
            return;
        }
        isClosed = true;
        backgroundWork.stop();
        try (disk;
                index) {
            if (!writeFailure.hasHappened()) {
                backgroundWork.lastArchivePass();
            }
        } catch (IOException e) {
            throw StorageException.cannotUse(disk.describe(""), e);
        }
    }
}
