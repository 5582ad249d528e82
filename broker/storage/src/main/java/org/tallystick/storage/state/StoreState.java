package org.tallystick.storage.state;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.RecoveredState;
import org.tallystick.consensus.durable.ResumePoint;
import org.tallystick.consensus.message.Height;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.SequenceTable;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.storage.archive.Archive;
import org.tallystick.storage.archive.Block;
import org.tallystick.storage.archive.IncomingBlock;
import org.tallystick.storage.archive.JournalSpan;
import org.tallystick.storage.archive.TrimState;
import org.tallystick.storage.device.Disk;
import org.tallystick.storage.device.SharedWork;
import org.tallystick.storage.journal.AppNumbers;
import org.tallystick.storage.journal.FrameHeader;
import org.tallystick.storage.journal.JournalFrame;
import org.tallystick.storage.journal.JournalReplay;
import org.tallystick.storage.journal.JournalWriter;
import org.tallystick.storage.journal.Segments;

/**
 * Takes synced frames and answers for their sum. Thread-safe. Adding a frame only queues it, and every question first
 * applies the queue, so answers are never stale and the appending thread never waits for a reader.
 */
public final class StoreState implements TrimState {
    /** A block's certificate, and its entries in a directory and the index. */
    private static final int BLOCK_COST_BYTES = 2048;

    /** A replay keeps a frame on the heap for as long as one of its batches is held, but no longer than for so much journal. */
    private static final int UNPACKING_DUE_BYTES = 32 * Limits.MIB;

    private final JournalState state;
    private final JournalReader records;
    private final Queue<Runnable> queue = new ConcurrentLinkedQueue<>();

    /** Unlike the queue's length, it counts a frame that is being applied. */
    private final AtomicInteger unapplied = new AtomicInteger();

    private final ReentrantLock lock = new ReentrantLock();

    /** Held for an append. It is fair, so that an archive pass gets in between two. */
    private final ReentrantLock appending = new ReentrantLock(true);

    private @Nullable JournalWriter writer;

    private final Object archiving = new Object();
    private final StatePieces.Buffer imageBuffer = new StatePieces.Buffer();
    private volatile long archivePassCostBytes = Integer.MAX_VALUE;
    private volatile FrameHeader saved;
    private volatile long stateFileBytes;

    /** How much larger the batches since the last archive pass are in history than in the journal. */
    private final AtomicLong growthBytes = new AtomicLong();

    private final AtomicLong unsavedSlices = new AtomicLong();

    private boolean isSaveUnfinished;

    /** Of the frames applied since the last image. */
    private long journalBytes;

    /** Where a publisher stands in a partition. */
    public record Publisher(long nextSequence, long lastHeight) {}

    public StoreState(Disk disk, Roster roster, int blockBytes, StateImage image) {
        state = new JournalState(roster, blockBytes, image);
        records = new JournalReader(disk, state.apps);
        saved = image.lastFrame();
    }

    /** Applies the frames that follow the state file, and returns their size. */
    public long replay(JournalReplay journal) throws IOException {
        long unpackedAtBytes = 0;
        for (JournalFrame frame = journal.next(); frame != null; frame = journal.next()) {
            add(frame);
            applyQueued();
            if (journalBytes - unpackedAtBytes >= UNPACKING_DUE_BYTES) {
                state.unpackHeld();
                unpackedAtBytes = journalBytes;
            }
        }
        state.unpackHeld();
        return journalBytes;
    }

    /** Comes after the replay, and before any append or archive pass. */
    public void goOnWith(JournalWriter next) {
        writer = next;
    }

    /** Writes and syncs a frame. The caller bounds the queue, by calling {@link #applyQueued}. */
    public JournalFrame append(List<JournalRecord> records) throws IOException {
        appending.lock();
        try {
            JournalFrame frame = Objects.requireNonNull(writer).append(records);
            add(frame);
            return frame;
        } finally {
            appending.unlock();
        }
    }

    /** See {@link JournalWriter#writeAhead}. */
    public void writeAhead(List<JournalRecord> records) throws IOException {
        appending.lock();
        try {
            Objects.requireNonNull(writer).writeAhead(records);
        } finally {
            appending.unlock();
        }
    }

    private void add(JournalFrame frame) {
        enqueue(() -> {
            state.apply(frame);
            journalBytes += frame.header().frameBytes();
        });
        growthBytes.addAndGet(frame.growthBytes());
        unsavedSlices.addAndGet(frame.slices());
    }

    private void enqueue(Runnable step) {
        unapplied.incrementAndGet();
        queue.add(step);
    }

    public void applyQueued() {
        if (unapplied.get() == 0) {
            return;
        }
        lock.lock();
        try {
            // No more than were there at the start, or a fast appender would keep a reader here.
            for (int frames = unapplied.get(); frames > 0 && !queue.isEmpty(); frames--) {
                queue.remove().run();
                unapplied.decrementAndGet();
            }
        } finally {
            lock.unlock();
        }
    }

    private <T> T locked(Supplier<T> work) {
        lock.lock();
        try {
            return work.get();
        } finally {
            lock.unlock();
        }
    }

    public AppNumbers appNumbers() {
        return state.apps;
    }

    /** The journal is not needed up to the end of this frame. */
    public FrameHeader lastSavedFrame() {
        return saved;
    }

    public FrameHeader lastFrame() {
        applyQueued();
        return locked(state::lastFrame);
    }

    /** About what the next archive pass will write beyond the size of its journal: the batches' growth, and a state file. */
    public long passExtraBytes() {
        return growthBytes.get() + stateFileBytes;
    }

    /** How many a restart would replay. That, more than their size, decides how long it takes. */
    public long unsavedSlices() {
        return unsavedSlices.get();
    }

    /** About what the last archive pass wrote besides batches, or a lot if there has been none. */
    public long archivePassCostBytes() {
        return archivePassCostBytes;
    }

    /**
     * Moves the certified batches from the journal to the archive and saves the rest in a state file, which frees the
     * journal. Readers and the appender carry on meanwhile.
     */
    public void archivePass(Archive archive, StateFiles files) throws IOException {
        archivePass(archive, files, true, false);
    }

    /** The same before a clean stop. It leaves no block open, so that a stopped node's history is in its history files. */
    public void lastArchivePass(Archive archive, StateFiles files) throws IOException {
        archivePass(archive, files, false, false);
    }

    /**
     * Makes an archive pass if the newest state file is damaged. The older file is a poor substitute, because the journal
     * that follows it is soon reused, and the history that it needs may have expired.
     */
    public void scrubStateFile(Archive archive, StateFiles files, Consumer<String> notes) throws IOException {
        synchronized (archiving) {
            Optional<String> damaged = files.newestIfDamaged();
            if (damaged.isPresent()) {
                archivePass(archive, files, true, true);
                notes.accept("The scrub found " + damaged.get()
                        + " damaged, and has saved the state anew. Nothing is lost. Check the disk.");
            }
        }
    }

    private void archivePass(Archive archive, StateFiles files, boolean mayLeaveOpen, boolean evenIfSaved)
            throws IOException {
        synchronized (archiving) {
            if (isSaveUnfinished) {
                throw new IOException("an earlier archive pass failed, and a failed sync is never retried");
            }
            long coveredGrowthBytes = growthBytes.get();
            long coveredSlices = unsavedSlices.get();
            Taken taken = takeImage(evenIfSaved).orElse(null);
            if (taken == null) {
                // The last pass counted before its image, and covered more.
                unsavedSlices.addAndGet(-coveredSlices);
                return;
            }
            PendingImage image = taken.image;
            isSaveUnfinished = true;
            List<IncomingBlock> incoming = image.divideBlocks(records, mayLeaveOpen, lock);
            archive.add(incoming, taken.span);
            // A crash here leaves blocks that the next archive pass archives again. The copies agree, and both expire.
            files.save(image);
            isSaveUnfinished = false;
            lock.lock();
            try {
                image.onSaved();
            } finally {
                lock.unlock();
            }
            saved = image.lastFrame();
            growthBytes.addAndGet(-coveredGrowthBytes);
            unsavedSlices.addAndGet(-coveredSlices);
            stateFileBytes = imageBuffer.sizeBytes() + image.openBytes();
            archivePassCostBytes = stateFileBytes + (long) incoming.size() * BLOCK_COST_BYTES;
        }
    }

    private record Taken(PendingImage image, JournalSpan span) {}

    /**
     * A restart reads only the frames after an image, so none of them may refer to a frame before it. The image therefore takes its
     * place in the queue at the very moment at which the writer forgets the earlier ones.
     */
    private Optional<Taken> takeImage(boolean evenIfSaved) throws IOException {
        var taking = new FutureTask<Optional<Taken>>(() -> {
            if (!evenIfSaved && state.lastFrame().equals(saved)) {
                return Optional.empty();
            }
            PendingImage image = state.takeImage(imageBuffer);
            var span = new JournalSpan(
                    Segments.segmentOf(saved.end()),
                    Segments.segmentOf(image.lastFrame().position()),
                    journalBytes);
            journalBytes = 0;
            return Optional.of(new Taken(image, span));
        });
        appending.lock();
        try {
            Objects.requireNonNull(writer).standAlone();
            enqueue(taking);
        } finally {
            appending.unlock();
        }
        applyQueued();
        return SharedWork.resultOf(taking);
    }

    public RecoveredState recovered() {
        applyQueued();
        return locked(() -> state.recovered());
    }

    public LogBounds bounds(int partition) {
        applyQueued();
        PartitionState known = state.partitions.get(partition);
        return known == null ? LogBounds.empty(state.genesis(Math.max(0, partition))) : locked(known.log::bounds);
    }

    /** As of the frames applied so far, which is never ahead of the disk. */
    @Override
    public long startHeight(int partition) {
        return state.startHeight(partition);
    }

    @Override
    public long newestMillis() {
        return state.newestCheckpointMillis;
    }

    @Override
    public long trimmedBytes() {
        return state.trimmedBytes;
    }

    /** The partitions that the journal mentions, in order. */
    public List<Integer> partitions() {
        applyQueued();
        return state.partitions.keySet().stream().sorted().toList();
    }

    /** A block leaves memory only once the archive has it. Like the rest below, this follows a look at the bounds. */
    public Optional<Block> recentBlockHolding(int partition, long height) {
        return locked(() -> Optional.ofNullable(partitionOf(partition).log.unarchivedBlockHolding(height, records)));
    }

    public Optional<Publisher> publisher(int partition, PublisherId publisher) {
        return locked(() -> {
            SequenceTable table = partitionOf(partition).log.sequences();
            int row = table.find(publisher.rowKey());
            return row == SequenceTable.NONE
                    ? Optional.empty()
                    : Optional.of(
                            new Publisher(table.get(row, SequenceTable.NEXT), table.get(row, LogState.LAST_HEIGHT)));
        });
    }

    public long lastCheckpointMillis(int partition) {
        applyQueued();
        return locked(() -> partitionOf(partition).log.summary().lastCheckpointMillis());
    }

    /** The governance log must reach that height. */
    public Digest governanceHashAt(long height) {
        return locked(() -> state.governanceAt(height).hash());
    }

    public RecoveryBases enactedRecovery() {
        return locked(state::enactedRecovery);
    }

    public int partitionCount() {
        return state.partitions.size();
    }

    public LogBranch branch(int partition) {
        return locked(() -> state.branchOf(partitionOf(partition)));
    }

    /** As of the frames applied so far, so it is cheap. */
    public LogSize size(int partition) {
        return locked(() -> {
            LogState log = partitionOf(partition).log;
            return new LogSize(
                    log.height(),
                    log.summary().totalBytes(),
                    log.summary().epoch(),
                    state.catalog.retentionOf(partition));
        });
    }

    /** See {@link LogBounds}. It is as of the frames applied so far. */
    public long checkpointHeight(int partition) {
        PartitionState known = state.partitions.get(partition);
        return known == null ? 0 : known.log.checkpointHeight();
    }

    /** Gives each resume point that a log has been taken up at once. */
    public Optional<Height> takeResumed() {
        return Optional.ofNullable(state.resumed.poll());
    }

    /** @param take is called once, under the lock. It replaces any that has not been called yet */
    public void atNextCheckpoint(int partition, Consumer<ResumePoint> take) {
        lock.lock();
        try {
            partitionOf(partition).log.atNextCheckpoint(take);
        } finally {
            lock.unlock();
        }
    }

    /** The question is asked under the lock, and must keep nothing of the catalog. */
    public <T> T askCatalog(Function<Catalog, T> question) {
        applyQueued();
        return locked(() -> question.apply(state.catalog));
    }

    public Retention retention(int partition) {
        return locked(() -> state.catalog.retentionOf(partition));
    }

    private PartitionState partitionOf(int id) {
        PartitionState known = state.partitions.get(id);
        return known == null
                ? new PartitionState(PartitionImage.empty(state.genesis(Math.max(0, id))), state.apps)
                : known;
    }
}
