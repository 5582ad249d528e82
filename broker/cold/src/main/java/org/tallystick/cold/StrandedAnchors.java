package org.tallystick.cold;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tallystick.cold.segment.SegmentDirectory;
import org.tallystick.cold.segment.SegmentName;
import org.tallystick.consensus.durable.DamagedHistoryException;
import org.tallystick.consensus.recovery.StoppedReplica;
import org.tallystick.consensus.recovery.SuppliedRange;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.Accumulator;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.proof.Anchor;
import org.tallystick.ledger.proof.CertifiedCheckpoint;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.LogStart;
import org.tallystick.ledger.proof.Verifier;
import org.tallystick.storage.Store;
import org.tallystick.storage.archive.BlockStart;
import org.tallystick.storage.history.HistoryStretch;

/**
 * Ties one partition's batches to today's keys, where every checkpoint of those keys lies beyond a gap in the object store. A path to
 * it needs hashes from within the gap, which other members' batches give.
 */
final class StrandedAnchors {
    private final Store store;
    private final NodeBucket bucket;
    private final int partition;
    private final List<SegmentName> names;
    private final @Nullable CertifiedCheckpoint checkpoint;

    /** By their last heights. Neighbouring batches' paths need the same ones. */
    private final NavigableMap<Long, HistoryStretch> stretches = new TreeMap<>();

    private interface BlockSearch<T> {
        Optional<T> in(SegmentName name, SegmentDirectory directory, SegmentDirectory.Entry block) throws IOException;
    }

    StrandedAnchors(Store store, NodeBucket bucket, Verifier verifier, int partition) throws IOException {
        this.store = store;
        this.bucket = bucket;
        this.partition = partition;
        names = bucket.namesFrom(partition, store.height(partition) + 1, BackupUpdate.MAX_SEGMENTS);
        checkpoint = lastUpTo(
                        Long.MAX_VALUE,
                        (name, directory, block) -> checkpointIn(bucket.bodyOf(name, directory, block), verifier))
                .orElse(null);
    }

    /** Empty if a hash is missing. Ask for rising heights. */
    Optional<Anchor> at(long height, StoppedReplica.Spares others) throws IOException {
        if (checkpoint == null || height > checkpoint.checkpoint().here().height()) {
            return Optional.empty();
        }
        stretches.headMap(height).clear();
        try {
            long size = checkpoint.checkpoint().here().height();
            return Optional.of(new Anchor(HistoryStretch.pathOf(height, size, at -> holding(at, others)), checkpoint));
        } catch (DamagedHistoryException missing) {
            return Optional.empty();
        }
    }

    /** That of the last checkpoint, with the batches that follow it. Empty if the folder goes beyond it, or it lies in a gap. */
    Optional<SuppliedRange> trimPoint() throws IOException {
        CertifiedCheckpoint trim = checkpoint;
        long height = trim == null ? 0 : trim.checkpoint().start().height();
        if (trim == null || height < Math.max(1, store.height(partition))) {
            return Optional.empty();
        }
        return lastUpTo(height + 1, (name, directory, block) -> {
            if (block.last().height() <= height) {
                return Optional.empty();
            }
            CertifiedRange body = bucket.bodyOf(name, directory, block);
            int expired = (int) (height - block.parent().height());
            BlockStart state =
                    startOf(name, directory, block).after(body.batches().subList(0, expired));
            return Optional.of(new SuppliedRange(
                    new LogStart(trim, state.history(), state.sequences().entries()),
                    new CertifiedRange(
                            body.batches().subList(expired, body.batches().size()), body.certificate())));
        });
    }

    private BlockStart startOf(SegmentName name, SegmentDirectory directory, SegmentDirectory.Entry block)
            throws IOException {
        return directory.startOf(block, ByteBuffer.wrap(bucket.blockBytes(name, block.position(), block.startBytes())));
    }

    private Optional<CertifiedCheckpoint> checkpointIn(CertifiedRange range, Verifier verifier) {
        try {
            verifier.verify(range);
        } catch (InvalidProofException ofRetiredKeys) {
            return Optional.empty();
        }
        return range.batches().reversed().stream()
                .filter(Batch::isCheckpoint)
                .findFirst()
                .filter(_ -> !store.localLog().enactedRecovery().givesUp(range.certificate()))
                .map(last -> CertifiedCheckpoint.of(
                        range, (int) (last.height() - range.first().height())));
    }

    private HistoryStretch holding(long height, StoppedReplica.Spares others) throws IOException {
        var known = stretches.ceilingEntry(height);
        if (known != null && known.getValue().before().size() < height) {
            return known.getValue();
        }
        long head = store.height(partition);
        HistoryStretch stretch = height <= head
                ? inFolder(height)
                : lastUpTo(height, this::stretchOf).orElseGet(() -> inFolder(head));
        while (stretch.lastHeight() < height) {
            stretch = stretch.then(hashesOf(others.after(partition, stretch.lastHeight())
                    .orElseThrow(() -> new DamagedHistoryException("Nobody has supplied height " + height, null))));
        }
        stretches.put(stretch.lastHeight(), stretch);
        return stretch;
    }

    private HistoryStretch inFolder(long height) {
        return height == 0
                ? new HistoryStretch(new Accumulator(), List.of())
                : new HistoryStretch(
                        store.localLog()
                                .stateAfter(partition, height - 1)
                                .orElseThrow()
                                .history(),
                        hashesOf(store.read(partition, height - 1, 1).orElseThrow()));
    }

    private Optional<HistoryStretch> stretchOf(
            SegmentName name, SegmentDirectory directory, SegmentDirectory.Entry block) throws IOException {
        return Optional.of(new HistoryStretch(
                startOf(name, directory, block).history(), hashesOf(bucket.bodyOf(name, directory, block))));
    }

    /** Searches the intact blocks that begin at or below the height, from the last. */
    private <T> Optional<T> lastUpTo(long height, BlockSearch<T> search) throws IOException {
        for (SegmentName name : names.reversed()) {
            SegmentDirectory directory =
                    name.lastHeight() <= height || name.holds(height) ? intactDirectoryOf(name) : null;
            if (directory == null) {
                continue;
            }
            for (SegmentDirectory.Entry block : directory.blocks().reversed()) {
                try {
                    Optional<T> found =
                            block.parent().height() < height ? search.in(name, directory, block) : Optional.empty();
                    if (found.isPresent()) {
                        return found;
                    }
                } catch (MalformedException damaged) {
                    // An earlier block may do.
                }
            }
        }
        return Optional.empty();
    }

    private @Nullable SegmentDirectory intactDirectoryOf(SegmentName name) throws IOException {
        try {
            return bucket.directoryOf(name);
        } catch (MalformedException damaged) {
            return null;
        }
    }

    private static List<Digest> hashesOf(CertifiedRange range) {
        return range.batches().stream().map(Batch::hash).toList();
    }
}
