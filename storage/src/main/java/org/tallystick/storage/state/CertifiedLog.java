package org.tallystick.storage.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.durable.LogSummary;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.proof.LogStart;
import org.tallystick.storage.journal.Extent;

/** What one partition's certified batches add up to, and those of them that the archive does not have yet. */
final class CertifiedLog {
    /** Each block's start has a row for every publisher, so a large table needs large blocks to pay for it. */
    private static final int BLOCK_BYTES_PER_PUBLISHER = 64;

    /** Oldest first. */
    private final List<GrowingBlock> recent = new ArrayList<>(2);

    private volatile LogBounds bounds;
    private LogSummary summary;
    private SequenceTable sequences;
    private @Nullable GrowingBlock open;

    /** True while an image shares the summary and the table, which must then be copied before they change. */
    private boolean isShared;

    record Image(LogBounds bounds, LogSummary summary, SequenceTable sequences) implements Encodable {
        static Image empty(ChainHead genesis) {
            return new Image(LogBounds.empty(genesis), LogSummary.empty(genesis), new SequenceTable());
        }

        static Image read(ByteReader in, int publishers) {
            return new Image(LogBounds.read(in), LogSummary.read(in), SequenceTable.read(in, publishers));
        }

        @Override
        public void write(ByteWriter out) {
            out.put(bounds).put(summary).put(sequences);
        }
    }

    CertifiedLog(Image image) {
        bounds = image.bounds();
        summary = image.summary();
        sequences = image.sequences();
    }

    /** The one method that needs no lock. */
    LogBounds bounds() {
        return bounds;
    }

    LogSummary summary() {
        return summary;
    }

    SequenceTable sequences() {
        return sequences;
    }

    void append(
            List<HeldBatch> chain,
            LockProof certificate,
            Extent record,
            Retention retention,
            PublisherNumbers publishers,
            int blockBytes) {
        if (isShared) {
            summary = summary.copy();
            sequences = sequences.copy();
            isShared = false;
        }
        if (open == null
                || !open.hasRoomFor(chain, Math.max(blockBytes, BLOCK_BYTES_PER_PUBLISHER * sequences.rows()))) {
            open = new GrowingBlock(
                    sequences.blockStart(bounds.head(), bounds.skippedTo(), summary.history()), certificate);
            recent.add(open);
        }
        open.add(chain, certificate, record);
        LogBounds next = bounds;
        for (HeldBatch link : chain) {
            Batch batch = link.batch();
            summary.add(batch, retention, _ -> {});
            for (Slice slice : batch.slices()) {
                SliceHeader header = slice.header();
                sequences.put(
                        publishers.assign(header.publisher()), header.session(), header.nextSequence(), batch.height());
            }
            next = next.after(batch);
        }
        bounds = next;
    }

    void skipTo(LogStart start, PublisherNumbers publishers) {
        summary = LogSummary.at(start);
        sequences = new SequenceTable();
        // Sorted, so that the order of the rows follows from the height of the jump and not from the peer that was
        // asked.
        start.sequences().stream()
                .sorted(Comparator.comparing(entry -> entry.publisher().encode(), Arrays::compare))
                .forEachOrdered(entry ->
                        sequences.put(publishers.assign(entry.publisher()), entry.session(), entry.nextSequence(), 0));
        recent.clear();
        open = null;
        bounds = LogBounds.at(start);
    }

    @Nullable
    GrowingBlock recentBlockHolding(long height) {
        if (recent.isEmpty() || height > recent.getLast().lastHeight()) {
            return null;
        }
        int low = 0;
        for (int high = recent.size() - 1; low < high; ) {
            int middle = (low + high) >>> 1;
            if (recent.get(middle).lastHeight() < height) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return recent.get(low).holds(height) ? recent.get(low) : null;
    }

    /** Closes the recent blocks, and passes on those that are not trimmed already. */
    Image takeImage(Consumer<GrowingBlock> toArchive) {
        recent.stream()
                .filter(block -> block.lastHeight() > bounds.start().height())
                .forEachOrdered(toArchive);
        open = null;
        isShared = true;
        return new Image(bounds, summary, sequences);
    }

    void onArchivedUpTo(long height) {
        recent.removeIf(block -> block.lastHeight() <= height);
    }
}
