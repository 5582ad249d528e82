package org.tallystick.storage.state;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.durable.RecoveredPartition;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.SequenceTable;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.roster.LeaderSchedule;

/** What the journal says about one partition. {@link JournalState}'s lock guards it. */
final class PartitionState {
    final int id;
    final LogState log;
    long view;
    long askedView;

    final LastLeaf prepared;
    final LastLeaf committed;

    private @Nullable LockProof lock;
    private boolean wasLockSaved;
    // The lock's rank is here as well, so that comparing with it touches no other object.
    private long lockView = Long.MIN_VALUE;
    private long lockHeight;

    /** By rising height, and all above the log's head. Mostly there is one, and a new one goes at the end. */
    private final List<HeldBatch> held = new ArrayList<>(2);

    PartitionState(PartitionImage image) {
        id = image.partition();
        log = new LogState(image.log());
        view = image.view();
        askedView = image.askedView();
        prepared = new LastLeaf(image.prepared());
        committed = new LastLeaf(image.committed());
        if (image.lock() != null) {
            offerLock(image.lock().cut().leaf(), image.lock());
        }
        image.held().forEach(batch -> hold(batch, HeldBatch.NOWHERE));
    }

    void hold(Batch batch, long position) {
        if (batch.height() <= log.height()) {
            return;
        }
        int at = held.size();
        for (; at > 0 && held.get(at - 1).height() >= batch.height(); at--) {
            if (held.get(at - 1).batch().hash().equals(batch.hash())) {
                held.set(at - 1, new HeldBatch(batch, position));
                return;
            }
        }
        held.add(at, new HeldBatch(batch, position));
    }

    void release(Digest hash) {
        held.removeIf(other -> other.batch().hash().equals(hash));
    }

    /**
     * A lock that a recovery gave up gives way to any that it kept, as in the replica. That may be the base, which would
     * otherwise be on no honest disk (P8).
     */
    void yieldLockTo(Leaf leaf, RecoveryBases recovery) {
        if (lock != null
                && recovery.number() > LeaderSchedule.recoveryOf(lockView)
                && leaf.height() >= log.height()
                && !recovery.givesUp(leaf)
                && recovery.givesUp(lock.cut().leaf())) {
            lockView = Long.MIN_VALUE;
        }
    }

    void offerLock(Leaf leaf, LockProof proof) {
        if (leaf.view() != lockView ? leaf.view() > lockView : leaf.height() > lockHeight) {
            lock = proof;
            wasLockSaved = false;
            lockView = leaf.view();
            lockHeight = leaf.height();
        }
    }

    /** The held batches from the head up to the leaf's. Null unless there are some, they are all there, and fit one range. */
    HeldBatch @Nullable [] chainTo(Leaf leaf) {
        long length = leaf.height() - log.height();
        if (length <= 0 || length > Limits.MAX_RANGE_BATCHES) {
            return null;
        }
        var chain = new HeldBatch[(int) length];
        Digest hash = leaf.batchHash();
        int missing = chain.length;
        for (int i = held.size() - 1; i >= 0 && missing > 0; i--) {
            Batch batch = held.get(i).batch();
            if (batch.height() == log.height() + missing && batch.hash().equals(hash)) {
                chain[--missing] = held.get(i);
                hash = batch.header().parent();
            }
        }
        if (missing > 0) {
            return null;
        }
        ChainHead head = log.head();
        for (HeldBatch next : chain) {
            if (!head.isFollowedBy(next.batch().header())) {
                return null;
            }
            head = next.batch().head();
        }
        return chain;
    }

    /** Drops what is certified or never can be, so that a lying leader cannot park junk above the head. */
    void dropSettled() {
        if (held.isEmpty() || held.getLast().height() <= log.height()) {
            held.clear();
            return;
        }
        var descendants = new HashSet<>(List.of(log.head().hash()));
        for (HeldBatch next : held) {
            if (next.height() > log.height()
                    && descendants.contains(next.batch().header().parent())) {
                descendants.add(next.batch().hash());
            }
        }
        held.removeIf(next -> next.height() <= log.height()
                || !descendants.contains(next.batch().hash()));
    }

    /** @param keptFrom the journal stays as it is from this position on, until the next image has been saved
     * @return it shares this state, so encode it before the lock is let go */
    PartitionImage takeImage(long keptFrom) {
        held.replaceAll(next -> next.position() < keptFrom ? new HeldBatch(next.batch(), HeldBatch.NOWHERE) : next);
        if (lock != null && wasLockSaved) {
            // Or an idle partition would keep a whole bundle for ever.
            lock.pack();
        }
        wasLockSaved = true;
        return new PartitionImage(view, askedView, prepared.get(), committed.get(), lock, heldBatches(), log.image());
    }

    RecoveredPartition recovered() {
        ChainHead head = log.head();
        boolean isEmpty = head.height() == 0;
        return new RecoveredPartition(
                head.partition(),
                view,
                askedView,
                isEmpty ? null : head,
                new SequenceTable(log.sequences().entries()),
                heldBatches(),
                prepared.get(),
                committed.get(),
                lock == null ? null : lock.cut(),
                isEmpty ? null : log.summary().copy());
    }

    private List<Batch> heldBatches() {
        return held.stream().map(HeldBatch::batch).toList();
    }
}
