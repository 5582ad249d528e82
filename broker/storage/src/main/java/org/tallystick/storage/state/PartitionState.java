package org.tallystick.storage.state;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.durable.RecoveredPartition;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.SequenceTable;
import org.tallystick.ledger.proof.Leaf;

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
    private @Nullable HeldBatch newest;
    /** No held batch is higher. */
    private long highestHeld;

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
        long height = batch.height();
        HeldBatch known = height > highestHeld ? null : HeldBatch.find(newest, height, batch.hash());
        if (known != null) {
            known.position = position;
        } else if (height > log.height()) {
            newest = new HeldBatch(batch, position, newest);
            highestHeld = Math.max(highestHeld, height);
        }
    }

    void release(Digest hash) {
        HeldBatch newer = null;
        highestHeld = 0;
        for (HeldBatch link = newest; link != null; link = link.older) {
            if (!link.batch.hash().equals(hash)) {
                newer = link;
                highestHeld = Math.max(highestHeld, link.batch.height());
            } else if (newer == null) {
                newest = link.older;
            } else {
                newer.older = link.older;
            }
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
        HeldBatch link = null;
        for (int i = chain.length - 1; i >= 0; i--) {
            // A parent is nearly always held just before its child.
            link = link == null ? null : HeldBatch.find(link.older, log.height() + 1 + i, hash);
            link = link != null ? link : HeldBatch.find(newest, log.height() + 1 + i, hash);
            if (link == null) {
                return null;
            }
            chain[i] = link;
            hash = link.batch.header().parent();
        }
        ChainHead head = log.head();
        for (HeldBatch next : chain) {
            if (!head.isFollowedBy(next.batch.header())) {
                return null;
            }
            head = next.batch.head();
        }
        return chain;
    }

    /** Drops what is certified or never can be, so that a lying leader cannot park junk above the head. */
    void dropSettled() {
        if (highestHeld <= log.height()) {
            newest = null;
        } else if (!dropBelowOneChain()) {
            keepDescendants();
        }
    }

    /** The usual case: the batches above the head came in order, and each names the one before. */
    private boolean dropBelowOneChain() {
        HeldBatch lowest = newest;
        if (lowest == null || lowest.batch.height() != highestHeld) {
            return false;
        }
        while (lowest.batch.height() > log.height() + 1) {
            HeldBatch older = lowest.older;
            if (older == null
                    || older.batch.height() != lowest.batch.height() - 1
                    || !older.batch.hash().equals(lowest.batch.header().parent())) {
                return false;
            }
            lowest = older;
        }
        for (HeldBatch rest = lowest.older; rest != null; rest = rest.older) {
            if (rest.batch.height() > log.height()) {
                return false;
            }
        }
        lowest.older = null;
        return lowest.batch.header().parent().equals(log.head().hash());
    }

    private void keepDescendants() {
        var lowestFirst = new ArrayList<HeldBatch>();
        for (HeldBatch link = newest; link != null; link = link.older) {
            lowestFirst.add(link);
        }
        lowestFirst.sort(Comparator.comparingLong(link -> link.batch.height()));
        var kept = new HashSet<Digest>(List.of(log.head().hash()));
        newest = null;
        highestHeld = 0;
        for (HeldBatch link : lowestFirst) {
            if (link.batch.height() > log.height()
                    && kept.contains(link.batch.header().parent())) {
                kept.add(link.batch.hash());
                link.older = newest;
                newest = link;
                highestHeld = link.batch.height();
            }
        }
    }

    /** @param keptFrom the journal stays as it is from this position on, until the next image has been saved
     * @return it shares this state, so encode it before the lock is let go */
    PartitionImage takeImage(long keptFrom) {
        for (HeldBatch link = newest; link != null; link = link.older) {
            link.position = link.position < keptFrom ? HeldBatch.NOWHERE : link.position;
        }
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
        var batches = new ArrayList<Batch>();
        for (HeldBatch link = newest; link != null; link = link.older) {
            batches.add(link.batch);
        }
        Collections.reverse(batches);
        return batches;
    }
}
