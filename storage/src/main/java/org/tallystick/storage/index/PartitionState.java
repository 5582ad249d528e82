package org.tallystick.storage.index;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.durable.RecoveredPartition;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.storage.journal.Extent;

/** What the journal says about one partition. {@link JournalState}'s lock guards it. */
final class PartitionState {
    final int id;

    /** Only the thread that takes a checkpoint uses this. */
    final SequenceTable sequences = new SequenceTable();

    /** The certified batches that the key-value store does not have yet, oldest first. The last is still growing. */
    final List<Recent> recent = new ArrayList<>(2);

    boolean isChanged;
    long view;
    long askedView;

    @Nullable
    Leaf prepared;

    @Nullable
    Leaf committed;

    private @Nullable ChainHead certified;
    private @Nullable LockProof lock;
    private @Nullable Recent growing;
    private final Map<Digest, HeldBatch> held = new LinkedHashMap<>(4);

    record Recent(BatchRun batches, SliceRun slices) {}

    private record HeldBatch(Batch batch, Extent extent) {}

    /** What a checkpoint takes of a partition. None of it changes afterwards. */
    record Change(
            PartitionState owner,
            PartitionImage image,
            @Nullable Recent certified) {}

    PartitionState(int id) {
        this.id = id;
    }

    /** Restores all but the held batches and the sequence table. */
    PartitionState(PartitionImage image) {
        id = image.partition();
        view = image.view();
        askedView = image.askedView();
        prepared = image.prepared();
        committed = image.committed();
        certified = image.certified();
        lock = image.lock();
    }

    long height() {
        return certified == null ? 0 : certified.height();
    }

    long nextOffset() {
        return certified == null ? 0 : certified.nextOffset();
    }

    void hold(Batch batch, Extent extent) {
        if (batch.height() > height()) {
            held.put(batch.hash(), new HeldBatch(batch, extent));
        }
    }

    void offerLock(LockProof offered) {
        if (lock == null || offered.leaf().outranks(lock.leaf())) {
            lock = offered;
        }
    }

    /** Certifies the leaf's batch and its ancestors, and returns them. If one is not held, the log stays as it is. */
    List<Batch> certify(Leaf leaf, Extent certificate, PublisherNumbers publishers) {
        List<HeldBatch> chain = heldChainTo(leaf);
        if (chain.isEmpty()) {
            return List.of();
        }
        if (growing == null) {
            growing = new Recent(new BatchRun(height() + 1), new SliceRun());
            recent.add(growing);
        }
        var batches = new ArrayList<Batch>(chain.size());
        for (HeldBatch link : chain) {
            Batch batch = link.batch();
            growing.batches()
                    .add(
                            batch.header().firstOffset(),
                            link.extent(),
                            batch.height() == leaf.height() ? certificate : null);
            for (Slice slice : batch.slices()) {
                growing.slices().add(publishers.assign(slice.header().publisher()), slice.header(), batch.height());
            }
            batches.add(batch);
        }
        certified = batches.getLast().head();
        held.values().removeIf(other -> other.batch().height() <= leaf.height());
        return batches;
    }

    private List<HeldBatch> heldChainTo(Leaf leaf) {
        var chain = new ArrayList<HeldBatch>(2);
        Digest hash = leaf.batchHash();
        for (long height = leaf.height(); height > height(); height--) {
            HeldBatch link = held.get(hash);
            if (link == null || link.batch().height() != height) {
                return List.of();
            }
            chain.add(link);
            hash = link.batch().header().parent();
        }
        return certified == null || certified.hash().equals(hash) ? chain.reversed() : List.of();
    }

    Change takeChange() {
        var extents = new ArrayList<Extent>(held.size());
        held.values().forEach(batch -> extents.add(batch.extent()));
        var change = new Change(
                this, new PartitionImage(id, view, askedView, certified, prepared, committed, lock, extents), growing);
        growing = null;
        isChanged = false;
        return change;
    }

    /** Right only just after a checkpoint, which is what brings the sequence table up to date. */
    RecoveredPartition recovered(PublisherNumbers publishers) {
        return new RecoveredPartition(
                id,
                view,
                askedView,
                certified,
                sequences.toMap(publishers),
                held.values().stream().map(HeldBatch::batch).toList(),
                prepared,
                committed,
                lock == null ? null : lock.cut());
    }
}
