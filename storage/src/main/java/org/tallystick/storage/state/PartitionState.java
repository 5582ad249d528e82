package org.tallystick.storage.state;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.durable.RecoveredPartition;
import org.tallystick.consensus.durable.SequenceState;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.storage.journal.Extent;

/** What the journal says about one partition. {@link JournalState}'s lock guards it. */
final class PartitionState {
    final CertifiedLog log;
    long view;
    long askedView;

    @Nullable
    Leaf prepared;

    @Nullable
    Leaf committed;

    private @Nullable LockProof lock;
    private final Map<Digest, HeldBatch> held = new LinkedHashMap<>(4);

    PartitionState(PartitionImage image) {
        log = new CertifiedLog(image.log());
        view = image.view();
        askedView = image.askedView();
        prepared = image.prepared();
        committed = image.committed();
        lock = image.lock();
        image.held().forEach(batch -> held.put(batch.hash(), new HeldBatch(batch, null)));
    }

    long height() {
        return log.bounds().head().height();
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

    /** The held batches from the head up to the leaf's. It is empty unless they are all there, and fit one range. */
    List<HeldBatch> chainTo(Leaf leaf) {
        ChainHead head = log.bounds().head();
        var chain = new ArrayList<HeldBatch>(2);
        Digest hash = leaf.batchHash();
        for (long height = leaf.height(); height > head.height(); height--) {
            HeldBatch link = held.get(hash);
            if (link == null || chain.size() == Limits.MAX_RANGE_BATCHES) {
                return List.of();
            }
            chain.add(link);
            hash = link.batch().header().parent();
        }
        for (HeldBatch link : chain.reversed()) {
            if (!head.isFollowedBy(link.batch().header())) {
                return List.of();
            }
            head = link.batch().head();
        }
        return chain.reversed();
    }

    /** Drops what is certified or never can be, so that a lying leader cannot park junk above the head. */
    void dropSettled() {
        ChainHead head = log.bounds().head();
        held.values().removeIf(other -> other.batch().height() <= head.height());
        if (!held.isEmpty()) {
            var lowestFirst = new ArrayList<>(heldBatches());
            lowestFirst.sort(Comparator.comparingLong(Batch::height));
            for (Batch batch : lowestFirst) {
                Digest parent = batch.header().parent();
                if (!parent.equals(head.hash()) && !held.containsKey(parent)) {
                    held.remove(batch.hash());
                }
            }
        }
    }

    PartitionImage takeImage(Consumer<GrowingBlock> toArchive) {
        held.replaceAll((_, batch) -> new HeldBatch(batch.batch(), null));
        return new PartitionImage(view, askedView, prepared, committed, lock, heldBatches(), log.takeImage(toArchive));
    }

    RecoveredPartition recovered(PublisherNumbers publishers) {
        SequenceTable table = log.sequences();
        Map<PublisherId, SequenceState> sequences = LinkedHashMap.newLinkedHashMap(table.rows());
        for (int row = 0; row < table.rows(); row++) {
            sequences.put(publishers.named(table.publisherAt(row)), table.stateAt(row));
        }
        ChainHead head = log.bounds().head();
        boolean isEmpty = head.height() == 0;
        return new RecoveredPartition(
                head.partition(),
                view,
                askedView,
                isEmpty ? null : head,
                sequences,
                heldBatches(),
                prepared,
                committed,
                lock == null ? null : lock.cut(),
                isEmpty ? null : log.summary().copy());
    }

    private List<Batch> heldBatches() {
        return held.isEmpty()
                ? List.of()
                : held.values().stream().map(HeldBatch::batch).toList();
    }
}
