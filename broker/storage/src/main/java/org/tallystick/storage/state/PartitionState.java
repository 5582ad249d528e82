package org.tallystick.storage.state;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.function.Predicate;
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
import org.tallystick.storage.journal.AppNumbers;
import org.tallystick.storage.journal.BatchNote;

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

    /** The highest held batch. All lie above the log's head. Mostly there is one at most, and a new one goes on top. */
    private @Nullable HeldBatch held;

    PartitionState(PartitionImage image, AppNumbers apps) {
        id = image.partition();
        log = new LogState(image.log());
        view = image.view();
        askedView = image.askedView();
        prepared = new LastLeaf(image.prepared());
        committed = new LastLeaf(image.committed());
        if (image.lock() != null) {
            Leaf leaf = image.lock().cut().leaf();
            offerLock(leaf.view(), leaf.height(), image.lock());
        }
        image.held().forEach(batch -> hold(BatchNote.of(batch, apps), HeldBatch.NOWHERE));
    }

    void hold(BatchNote batch, long position) {
        if (batch.height() <= log.height()) {
            return;
        }
        HeldBatch above = null;
        HeldBatch below = held;
        for (; below != null && below.height() >= batch.height(); below = below.lower) {
            if (below.note.hash().equals(batch.hash())) {
                below.position = position;
                return;
            }
            above = below;
        }
        link(above, new HeldBatch(batch, position, below));
    }

    /** @param above null for the top */
    private void link(@Nullable HeldBatch above, @Nullable HeldBatch below) {
        if (above == null) {
            held = below;
        } else {
            above.lower = below;
        }
    }

    /** Of the first slice in its highest held batch, or 0. It is a guess at the row that the next certificate will move. */
    long heldPublisherName() {
        return held == null || held.note.sliceCount() == 0
                ? 0
                : held.note.rowKeyOf(0).name();
    }

    void release(Digest hash) {
        keepHeld(other -> !other.note.hash().equals(hash));
    }

    private void keepHeld(Predicate<HeldBatch> stays) {
        HeldBatch above = null;
        for (HeldBatch next = held; next != null; next = next.lower) {
            if (stays.test(next)) {
                above = next;
            } else {
                link(above, next.lower);
            }
        }
    }

    LogBranch branch(RecoveryBases recovery) {
        boolean isKept = recovery.basesAfter(id, Math.max(0, lockView)).stream()
                .noneMatch(base -> base.leavesOut(log.height(), log.head().hash()));
        return new LogBranch((int) LeaderSchedule.recoveryOf(Math.max(0, lockView)), isKept, recovery);
    }

    boolean hasLockFromBefore(RecoveryBases recovery) {
        return lock != null && recovery.number() > LeaderSchedule.recoveryOf(lockView);
    }

    /**
     * A lock that a recovery gave up gives way to any that it kept, as in the replica. That may be the base, which would
     * otherwise be on no honest disk (P8).
     */
    void yieldLockTo(Leaf leaf, RecoveryBases recovery) {
        if (lock != null
                && leaf.height() >= log.height()
                && !recovery.givesUp(leaf)
                && recovery.givesUp(lock.cut().leaf())) {
            lockView = Long.MIN_VALUE;
        }
    }

    void offerLock(long leafView, long leafHeight, LockProof proof) {
        if (leafView != lockView ? leafView > lockView : leafHeight > lockHeight) {
            lock = proof;
            wasLockSaved = false;
            lockView = leafView;
            lockHeight = leafHeight;
        }
    }

    /** The held batches from the head up to that one. Null unless there are some, they are all there, and fit one range. */
    HeldBatch @Nullable [] chainTo(long height, Digest hash) {
        long length = height - log.height();
        if (length <= 0 || length > Limits.MAX_RANGE_BATCHES) {
            return null;
        }
        var chain = new HeldBatch[(int) length];
        int missing = chain.length;
        for (HeldBatch next = held; next != null && missing > 0; next = next.lower) {
            boolean isWanted = missing == chain.length
                    ? next.height() == height && next.note.hash().equals(hash)
                    : chain[missing].isChildOf(next);
            if (isWanted) {
                chain[--missing] = next;
            }
        }
        if (missing > 0 || !log.head().isFollowedBy(chain[0].note.header())) {
            return null;
        }
        for (int i = 1; i < chain.length; i++) {
            if (!chain[i - 1].note.head().isFollowedBy(chain[i].note.header())) {
                return null;
            }
        }
        return chain;
    }

    /** Drops what is certified or never can be, so that a lying leader cannot park junk above the head. */
    void dropSettled() {
        HeldBatch lowest = null;
        boolean isOneLine = true;
        for (HeldBatch next = held; next != null && next.height() > log.height(); next = next.lower) {
            isOneLine &= lowest == null || lowest.isChildOf(next);
            lowest = next;
        }
        link(lowest, null);
        if (lowest == null
                || (isOneLine && lowest.note.header().parent().equals(log.head().hash()))) {
            return;
        }
        var descendants = new HashSet<>(List.of(log.head().hash()));
        for (HeldBatch next : heldByRisingHeight()) {
            if (descendants.contains(next.note.header().parent())) {
                descendants.add(next.note.hash());
            }
        }
        keepHeld(next -> descendants.contains(next.note.hash()));
    }

    /** @param keptFrom the journal stays as it is from this position on, until the next image has been saved
     * @return it shares this state, so encode it before the lock is let go */
    PartitionImage takeImage(long keptFrom) {
        for (HeldBatch next = held; next != null; next = next.lower) {
            next.position = next.position < keptFrom ? HeldBatch.NOWHERE : next.position;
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

    List<Batch> heldBatches() {
        return held == null
                ? List.of()
                : heldByRisingHeight().stream().map(next -> next.note.batch()).toList();
    }

    private List<HeldBatch> heldByRisingHeight() {
        var all = new ArrayList<HeldBatch>();
        for (HeldBatch next = held; next != null; next = next.lower) {
            all.add(next);
        }
        return all.reversed();
    }
}
