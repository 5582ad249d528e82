package org.tallystick.consensus.core;

import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.ResumePoint;
import org.tallystick.consensus.env.Effects;
import org.tallystick.consensus.rules.Holdings;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.LogStart;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.QuorumProof;

/** All that follows from a quorum's proof, whether this replica assembled it or fetched it. */
final class Certification {
    /** The index of a certificate that has come without its bundle. */
    private static final int FETCHED = -1;

    private final Partitions partitions;
    private final Epochs epochs;
    private final Eligibility eligibility;
    private final GroupCommit groupCommit;
    private final CoreListener listener;
    private final Effects effects;

    Certification(Partitions partitions, Epochs epochs, Partition.Shared shared, Effects effects) {
        this.partitions = partitions;
        this.epochs = epochs;
        this.eligibility = shared.eligibility();
        this.groupCommit = shared.groupCommit();
        this.listener = shared.listener();
        this.effects = effects;
    }

    /**
     * The only way to an acknowledgement or a delivery of what this group orders, so neither happens without a quorum's
     * attestations (P1, P5). The caller holds the path's batches and journals the certificate.
     */
    void certify(Partition partition, List<Batch> path, Leaf leaf, IntFunction<QuorumProof> certificates, int index) {
        partition.certify(path, leaf, certificates, index);
        boolean isGovernance = partition.id == Catalog.GOVERNANCE_PARTITION;
        if (isGovernance) {
            epochs.onCertified(path.getLast(), () -> certificates.apply(index));
            path.forEach(partitions::applyGovernance);
        }
        if (path.size() == 1 && index != FETCHED && !isGovernance) {
            effects.certified(path.getFirst(), certificates, index);
        } else {
            effects.certified(path, () -> new CertifiedRange(path, certificates.apply(index)));
        }
        listener.onCertified(partition, path);
    }

    /** Takes a peer's range, or else takes the partition up at the peer's trim point. */
    boolean adopt(Partition partition, CertifiedRange range, @Nullable LogStart start) {
        if (start == null
                || start.snapshot().height() <= partition.certifiedHeight()
                || !start.isFollowedBy(range.first())) {
            return adopt(partition, range);
        }
        adoptOrJump(partition, range, () -> partition.skipTo(start));
        return true;
    }

    /** The same for a point of this node's own cold history, if the peer's range begins with the checkpoint that proves it. */
    void resume(Partition partition, CertifiedRange range, ResumePoint point) {
        if (point.head().height() > partition.certifiedHeight() && point.isProvenBy(range.first())) {
            adoptOrJump(partition, range, () -> partition.resumeAt(point));
        }
    }

    private boolean adopt(Partition partition, CertifiedRange range) {
        return adopt(
                partition,
                range.certificate(),
                range.batches(),
                range.last().header().epoch(),
                Holdings.NOBODY);
    }

    /**
     * A jump drops the chain that the replica backs, which may end in its view's base. So it is made only if the range cannot be
     * adopted, which shows that this chain is shorter than the range or contradicts it (P2).
     */
    private void adoptOrJump(Partition partition, CertifiedRange range, Runnable toItsParent) {
        if (!adopt(partition, range)
                && !isBarredByRecovery(partition, range.certificate())
                && partition.agreesWithItsCommit(range.batches())) {
            // It is not judged again: between the jump and the certificate, the head would pass for a lost one.
            toItsParent.run();
            listener.onProof(partition, range.certificate(), range.batches());
            range.batches().forEach(batch -> partition.hold(batch, Holdings.NOBODY));
            certifyFetched(partition, range.batches(), range.certificate());
            listener.onSkipped(partition);
        }
    }

    /**
     * Takes over a peer's verified proof with the batches that lead to it, unless they do not reach this chain.
     *
     * @param keysThrough an epoch by which none of the proof's keys was retired. They prove nothing about a later one
     * @param onTheWordOf the member to charge for the batches until they are certified
     */
    boolean adopt(Partition partition, QuorumProof proof, List<Batch> batches, int keysThrough, int onTheWordOf) {
        Leaf leaf = proof.leaf();
        if (isBarredByRecovery(partition, proof)) {
            return false;
        }
        listener.onProof(partition, proof, batches);
        boolean needsBatches = leaf.height() > partition.certifiedHeight() && !batches.isEmpty();
        List<Batch> path = needsBatches ? partition.chain.pathThrough(batches) : partition.chain.pathTo(leaf);
        if (path == null || (!path.isEmpty() && path.getLast().header().epoch() > keysThrough)) {
            return false;
        }
        boolean certifies = proof.phase() == Phase.ATTEST && !path.isEmpty();
        if (certifies && !partition.agreesWithItsCommit(path)) {
            listener.onFork(partition, Math.min(leaf.height(), partition.committedHeight()), proof, path);
            return false;
        }
        path.forEach(batch -> partition.hold(batch, onTheWordOf));
        if (certifies) {
            certifyFetched(partition, path, proof);
        } else if (leaf.height() >= partition.certifiedHeight()
                && leaf.outranks(partition.lock().leaf())) {
            groupCommit.record(new JournalRecord.Adopted(proof.bare()));
            partition.raiseLock(proof);
        }
        partition.markChanged();
        return true;
    }

    private void certifyFetched(Partition partition, List<Batch> path, QuorumProof certificate) {
        groupCommit.record(new JournalRecord.Adopted(certificate.bare()));
        noteLiveBatches(partition, path);
        certify(partition, path, certificate.leaf(), _ -> certificate, FETCHED);
        partition.markChanged();
        // A certificate from after the last change of keys stands alone, so its anchor may be made up.
        if (certificate.anchor() != null && path.getLast().header().epoch() < epochs.lastRekeying()) {
            partition.abstainUpTo(certificate.leaf().view(), certificate.anchorLeaf());
        }
    }

    /**
     * A replica takes no lock of a recovery's views unless it knows that the recovery has kept its certified head. Such a lock
     * would hide for good that it is on a lost branch. Nor does it take one that the recovery gave up: that may rest on lost
     * decisions, or give a lost topic's partition IDs to another (P8, P10).
     */
    private boolean isBarredByRecovery(Partition partition, QuorumProof proof) {
        RecoveryBases recovery = eligibility.recovery().enacted();
        return recovery.endsBefore(proof) || partition.holdsLostBatches() || recovery.givesUp(proof);
    }

    /** Liars can keep a certificate from this replica, but not an honest leader's proposal. So what it prepared counts as live. */
    void noteLiveBatches(Partition partition, List<Batch> path) {
        long noted = -1;
        for (Slot slot : partition.slots()) {
            long index = slot.leaf.height() - path.getFirst().height();
            if (slot.isPrepared && index > noted && index < path.size() && slot.batch.isSameAs(path.get((int) index))) {
                listener.onLiveBatches(slot.proposer(), List.of(slot.batch));
                noted = index;
            }
        }
    }
}
