package org.tallystick.storage.index;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.tallystick.consensus.durable.RecoveredPartition;
import org.tallystick.consensus.durable.RecoveredState;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.storage.journal.Frame;
import org.tallystick.storage.journal.FrameHeader;

/**
 * Takes synced frames and answers where things lie. Thread-safe. Adding a frame only queues it, and every question
 * first applies the queue, so answers are never stale and the appending thread never waits for a reader.
 */
public final class Index {
    private final Tables tables;
    private final JournalState state;
    private final Queue<Frame> unapplied = new ConcurrentLinkedQueue<>();
    private final Object checkpointing = new Object();
    private long savedSequence;
    private boolean isSaveUnfinished;

    Index(Tables tables, JournalState state) {
        this.tables = tables;
        this.state = state;
        this.savedSequence = state.manifest().lastFrame().sequence();
    }

    /** The caller bounds the queue, by calling {@link #catchUp}. */
    public void add(Frame frame) {
        unapplied.add(frame);
    }

    public void catchUp() {
        synchronized (state) {
            for (Frame frame = unapplied.poll(); frame != null; frame = unapplied.poll()) {
                state.apply(frame);
            }
        }
    }

    public FrameHeader lastFrame() {
        synchronized (state) {
            catchUp();
            return state.manifest().lastFrame();
        }
    }

    /** Saves every frame added so far. Readers and the appender carry on meanwhile. */
    public void checkpoint() throws IOException {
        synchronized (checkpointing) {
            if (isSaveUnfinished) {
                // A checkpoint holds only changes, so one on top of a failed one would leave a hole.
                throw new IOException("an earlier checkpoint failed");
            }
            Checkpoint checkpoint;
            synchronized (state) {
                long sequence = lastFrame().sequence();
                if (sequence == savedSequence) {
                    return;
                }
                savedSequence = sequence;
                isSaveUnfinished = true;
                checkpoint = state.takeChanges();
            }
            checkpoint.save(tables);
            isSaveUnfinished = false;
            synchronized (state) {
                checkpoint.release();
            }
        }
    }

    /** Takes a checkpoint, and returns what it holds. For a start, when nothing else is running. */
    public RecoveredState recover() throws IOException {
        checkpoint();
        Manifest manifest = state.manifest();
        List<RecoveredPartition> partitions = new TreeMap<>(state.partitions)
                .values().stream()
                        .map(partition -> partition.recovered(state.publishers))
                        .toList();
        return new RecoveredState(
                manifest.counter(),
                manifest.hasAmnesia(),
                manifest.witnessed(),
                tables.readAll(Table.GOVERNANCE, Batch::read),
                partitions);
    }

    long height(int partition) {
        synchronized (state) {
            return current(partition).height();
        }
    }

    /** At least one entry and at most {@code limit}, from a certified height. */
    List<BatchEntry> entriesFrom(int partition, long height, int limit) throws IOException {
        synchronized (state) {
            for (PartitionState.Recent recent : current(partition).recent) {
                if (recent.batches().holds(height)) {
                    return recent.batches().from(height, limit);
                }
            }
        }
        // A run leaves memory only after it is saved, so what is not in memory is in the tables.
        return savedRun(partition, height).from(height, limit);
    }

    Optional<Long> heightOfOffset(int partition, long offset) throws IOException {
        synchronized (state) {
            PartitionState current = current(partition);
            if (offset < 0 || offset >= current.nextOffset()) {
                return Optional.empty();
            }
            for (PartitionState.Recent recent : current.recent.reversed()) {
                Optional<Long> height = recent.batches().heightOfOffset(offset);
                if (height.isPresent()) {
                    return height;
                }
            }
        }
        Long firstHeight = tables.floor(Table.OFFSETS.key(partition), offset, ByteReader::u64);
        if (firstHeight == null) {
            throw new MalformedException("the index lacks a certified offset");
        }
        return savedRun(partition, firstHeight).heightOfOffset(offset);
    }

    /** The publisher's last slice that starts at or before this sequence number. */
    Optional<SliceRun.Place> sliceUpTo(int partition, PublisherId publisher, long sequence) throws IOException {
        Integer number;
        synchronized (state) {
            PartitionState current = current(partition);
            number = state.publishers.find(publisher);
            if (number == null || sequence < 0 || current.height() == 0) {
                return Optional.empty();
            }
            for (PartitionState.Recent recent : current.recent.reversed()) {
                SliceRun.Place place = recent.slices().floor(number, sequence);
                if (place != null) {
                    return Optional.of(place);
                }
            }
        }
        List<SliceRun.Place> saved =
                tables.floor(Table.SLICES.key(partition).u32(number), sequence, SliceRun::readPlaces);
        return saved == null
                ? Optional.empty()
                : saved.reversed().stream()
                        .filter(place -> place.firstSequence() <= sequence)
                        .findFirst();
    }

    private BatchRun savedRun(int partition, long height) throws IOException {
        BatchRun run = tables.floor(Table.BATCHES.key(partition), height, BatchRun::read);
        if (run == null || !run.holds(height)) {
            throw new MalformedException("the index lacks a certified batch");
        }
        return run;
    }

    /** Asking about a partition does not create it. */
    private PartitionState current(int partition) {
        catchUp();
        PartitionState known = state.partitions.get(partition);
        return known == null ? new PartitionState(partition) : known;
    }
}
