package org.tallystick.storage.state;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.durable.LogSummary;
import org.tallystick.consensus.durable.ResumePoint;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.VarLongs;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.RowKey;
import org.tallystick.ledger.log.SequenceEntry;
import org.tallystick.ledger.log.SequenceTable;
import org.tallystick.ledger.proof.CertifiedCheckpoint;
import org.tallystick.ledger.proof.LogStart;
import org.tallystick.storage.archive.Block;
import org.tallystick.storage.archive.BlockStart;
import org.tallystick.storage.journal.BatchNote;
import org.tallystick.storage.journal.Extent;

/** What one partition's certified batches add up to, and those of them that the archive does not have yet. */
final class LogState {
    /** Each block's start has a row for every publisher, so a large table needs large blocks to pay for it. */
    private static final int BLOCK_BYTES_PER_PUBLISHER = 512;

    /** The column for the height of each publisher's latest slice. It is 0 if that lies before a jump. */
    static final int LAST_HEIGHT = SequenceTable.FIRST_EXTRA;

    /** Oldest first. */
    private final List<GrowingBlock> recent = new ArrayList<>(2);

    // The parts of its bounds. The start is in its byte form and written over, so a trim leaves the collector nothing
    // to move.
    private final ByteWriter start = new ByteWriter(128);
    private long skippedTo;
    private volatile long checkpointHeight;
    private @Nullable CertifiedCheckpoint peersCheckpoint;

    private volatile long startHeight;

    // The parts of its head. An object for each batch would be a further cache miss, and work for the collector.
    private int partition;
    private long height;
    private long nextOffset;
    private long timeMillis;
    private long governanceHeight;
    private long hashA;
    private long hashB;
    private long hashC;
    private long hashD;

    private LogSummary summary;
    private SequenceTable sequences;
    private @Nullable GrowingBlock growing;
    private @Nullable Consumer<ResumePoint> wantsResumePoint;

    /** It ends where the recent blocks begin. */
    private @Nullable OpenBlock open;

    record Image(LogBounds bounds, LogSummary summary, SequenceTable sequences) implements Encodable {
        static Image empty(ChainHead genesis) {
            return new Image(LogBounds.empty(genesis), LogSummary.empty(genesis), new SequenceTable(List.of(), 1));
        }

        static Image read(ByteReader in) {
            var image = new Image(
                    LogBounds.read(in), LogSummary.read(in), new SequenceTable(SequenceTable.readEntries(in), 1));
            image.sequences.forEachRow(row -> image.sequences.set(row, LAST_HEIGHT, VarLongs.read(in)));
            return image;
        }

        @Override
        public void write(ByteWriter out) {
            out.put(bounds).put(summary).put(sequences);
            sequences.forEachRow(row -> VarLongs.write(out, sequences.get(row, LAST_HEIGHT)));
        }
    }

    LogState(Image image) {
        setBounds(image.bounds());
        summary = image.summary();
        sequences = image.sequences();
    }

    /** This and the next need no lock. */
    long checkpointHeight() {
        return checkpointHeight;
    }

    long startHeight() {
        return startHeight;
    }

    LogBounds bounds() {
        return new LogBounds(
                ChainHead.read(new ByteReader(start.array())), head(), skippedTo, checkpointHeight, peersCheckpoint);
    }

    ChainHead head() {
        return new ChainHead(
                partition, height, nextOffset, timeMillis, governanceHeight, new Digest(hashA, hashB, hashC, hashD));
    }

    private void setHead(ChainHead head) {
        partition = head.partition();
        height = head.height();
        nextOffset = head.nextOffset();
        timeMillis = head.timeMillis();
        governanceHeight = head.governanceHeight();
        hashA = head.hash().a();
        hashB = head.hash().b();
        hashC = head.hash().c();
        hashD = head.hash().d();
    }

    long height() {
        return height;
    }

    private void setBounds(LogBounds bounds) {
        start.clear().put(bounds.start());
        skippedTo = bounds.skippedTo();
        checkpointHeight = bounds.checkpointHeight();
        peersCheckpoint = bounds.peersCheckpoint();
        startHeight = bounds.start().height();
        setHead(bounds.head());
    }

    LogSummary summary() {
        return summary;
    }

    SequenceTable sequences() {
        return sequences;
    }

    /** Only brings this object into the processor's cache. The result means nothing. */
    long prefetch() {
        return skippedTo + hashA + (growing == null ? 0 : 1);
    }

    /** The same, for what a batch of that app changes, as far as it lies so many references away. */
    long prefetch(int depth, long name) {
        return summary.prefetch(depth)
                + (growing == null ? 0 : growing.prefetch(depth))
                + switch (depth) {
                    case 0 -> sequences.size();
                    case 1 -> sequences.rowsHeldFor(RowKey.memberIn(name));
                    default -> sequences.prefetch(name);
                };
    }

    /** Notes where a certified chain lies. Each of its batches must then be appended. */
    void beginChain(HeldBatch[] chain, LockProof certificate, Extent record, int blockBytes) {
        if (growing == null || !growing.hasRoomFor(chain)) {
            if (growing != null) {
                growing.close();
            }
            growing = new GrowingBlock(
                    new BlockStart(head(), skippedTo, summary.history(), summary.lastCheckpointMillis(), sequences),
                    // A block is served whole, so however large the table is, it must fit one range.
                    Math.clamp((long) BLOCK_BYTES_PER_PUBLISHER * sequences.size(), blockBytes, Limits.MAX_RANGE_BYTES),
                    certificate);
            recent.add(growing);
        }
        growing.add(chain, certificate, record);
    }

    void appendRecords(BatchNote batch) {
        summary.addRecords(batch, (_, _) -> {});
        setHead(batch.head());
        for (int i = 0; i < batch.sliceCount(); i++) {
            int row = sequences.add(batch.rowKeyOf(i), batch.sessionOf(i), batch.nextSequenceOf(i));
            sequences.set(row, LAST_HEIGHT, height);
        }
    }

    void atNextCheckpoint(Consumer<ResumePoint> take) {
        wantsResumePoint = take;
    }

    void appendCheckpoint(Batch batch) {
        if (wantsResumePoint != null && !summary.lacksMarks()) {
            List<SequenceEntry> rows = sequences.entries();
            List<Long> lastHeights = rows.stream()
                    .map(row -> sequences.get(sequences.find(row.key()), LAST_HEIGHT))
                    .toList();
            wantsResumePoint.accept(new ResumePoint(head(), summary.copy(), rows, lastHeights));
            wantsResumePoint = null;
        }
        summary.add(batch);
        sequences.add(batch);
        setBounds(bounds().after(batch));
    }

    void skipTo(LogStart start) {
        summary = LogSummary.at(start);
        sequences = new SequenceTable(start.sequences(), 1);
        jumpTo(LogBounds.at(start));
    }

    /** Leaves it as if it had jumped to that trim point, and then fetched the batches that it has above. */
    void trimTo(LogStart later) {
        summary.trimTo(later.snapshot(), true);
        setBounds(new LogBounds(later.snapshot().head(), head(), skippedTo, checkpointHeight, later.trim()));
    }

    void resumeAt(ResumePoint point) {
        summary = point.summary().copy();
        sequences = new SequenceTable(point.sequences(), 1);
        for (int i = 0; i < point.sequences().size(); i++) {
            sequences.set(
                    sequences.find(point.sequences().get(i).key()),
                    LAST_HEIGHT,
                    point.lastHeights().get(i));
        }
        jumpTo(new LogBounds(summary.start().head(), point.head(), point.head().height(), 0, null));
    }

    private void jumpTo(LogBounds bounds) {
        recent.clear();
        open = null;
        growing = null;
        setBounds(bounds);
    }

    @Nullable
    Block unarchivedBlockHolding(long wanted, JournalReader records) {
        if (open != null && wanted >= open.firstHeight() && wanted <= open.lastHeight()) {
            return open;
        }
        GrowingBlock block = recentBlockHolding(wanted);
        return block == null ? null : block.view(records);
    }

    private @Nullable GrowingBlock recentBlockHolding(long wanted) {
        if (recent.isEmpty() || wanted > recent.getLast().lastHeight()) {
            return null;
        }
        int low = 0;
        for (int high = recent.size() - 1; low < high; ) {
            int middle = (low + high) >>> 1;
            if (recent.get(middle).lastHeight() < wanted) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return recent.get(low).holds(wanted) ? recent.get(low) : null;
    }

    Image image() {
        return new Image(bounds(), summary, sequences);
    }

    /** Ends the recent blocks, so that later batches begin a new one, and passes on those that are not trimmed already. */
    UnarchivedBlocks takeBlocks(Retention retention) {
        var untrimmed = new ArrayList<GrowingBlock>(recent.size());
        for (GrowingBlock block : recent) {
            if (block.lastHeight() > startHeight) {
                untrimmed.add(block);
            }
        }
        growing = null;
        return new UnarchivedBlocks(open, untrimmed, startHeight, retention);
    }

    /** All up to this height is now in the archive or in the open block. A jump may have left that behind meanwhile. */
    void onSavedUpTo(long saved, @Nullable OpenBlock leftOpen) {
        recent.removeIf(block -> block.lastHeight() <= saved);
        open = leftOpen != null && leftOpen.lastHeight() > Math.max(startHeight, skippedTo) ? leftOpen : null;
    }
}
