package org.tallystick.consensus;

import java.util.List;
import java.util.function.Supplier;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.message.RecoveryBases;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.LogStart;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.QuorumProof;

/** All that follows from a certificate, whether this replica assembled it or fetched it. */
final class Certification {
    private final Context context;
    private final Partitions partitions;
    private final Requests requests;
    private final Heartbeats heartbeats;
    private final Accusations accusations;
    private final EvidenceFinder evidenceFinder;
    private long certifiedBatches;

    Certification(
            Context context,
            Partitions partitions,
            Requests requests,
            Heartbeats heartbeats,
            Accusations accusations,
            EvidenceFinder evidenceFinder) {
        this.evidenceFinder = evidenceFinder;
        this.accusations = accusations;
        this.context = context;
        this.partitions = partitions;
        this.requests = requests;
        this.heartbeats = heartbeats;
    }

    long certifiedBatches() {
        return certifiedBatches;
    }

    /** The caller holds the path's batches and journals the certificate. */
    void certify(Partition partition, List<Batch> path, Leaf leaf, Supplier<QuorumProof> certificate) {
        partition.chain.certify(path);
        partition.hasFinishedSlots = true;
        partition.raiseLock(new Lock(leaf, certificate));
        certifiedBatches += path.size();
        if (partition.id == Catalog.GOVERNANCE_PARTITION) {
            context.epochs.onCertified(path.getLast(), certificate);
            path.forEach(batch -> partitions.applyGovernance(batch).forEach(heartbeats::announce));
        }
        context.effects.certified(path, () -> new CertifiedRange(path, certificate.get()));
        requests.onCertified(partition, path);
        partition.partitionTimes.onCertificate(context.now);
        for (Batch batch : path) {
            if (batch.checkpoint() != null) {
                partition.partitionTimes.checkpointDueSince = Context.NEVER;
            }
        }
        heartbeats.announce(partition);
    }

    /**
     * Takes up a partition at a peer's trim point. The range that follows comes in the same step, so that the replica's
     * lock never lies below its certified head. Call it only if the range cannot be adopted: then the chain that the replica
     * backs is shorter than the range or contradicts it, and may be dropped.
     */
    void skipTo(Partition partition, LogStart start, CertifiedRange next) {
        if (isBarredByRecovery(partition, next.certificate()) || !partition.agreesWithItsCommit(next.batches())) {
            return;
        }
        context.groupCommit.record(new JournalRecord.Skipped(start));
        partition.chain.skipTo(start);
        partition.hasFinishedSlots = true;
        adopt(partition, next);
        requests.reconsider(partition);
    }

    boolean adopt(Partition partition, CertifiedRange range) {
        return adopt(
                partition,
                range.certificate(),
                range.batches(),
                range.last().header().epoch(),
                UncertifiedBytes.NOBODY);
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
        noticeRival(partition, leaf);
        noticeContradiction(partition, proof, batches);
        boolean needsBatches = leaf.height() > partition.certifiedHeight() && !batches.isEmpty();
        List<Batch> path = needsBatches ? partition.chain.pathThrough(batches) : partition.chain.pathTo(leaf);
        if (path == null
                || (!path.isEmpty()
                        && (path.getLast().header().epoch() > keysThrough
                                || restsOnLostDecisions(leaf, path.getLast())))) {
            return false;
        }
        if (proof.phase() == Phase.ATTEST && !path.isEmpty() && !partition.agreesWithItsCommit(path)) {
            evidenceFinder.onContradicted(partition, Math.min(leaf.height(), partition.committedHeight()), proof, path);
            return false;
        }
        path.forEach(batch -> partition.hold(batch, onTheWordOf));
        if (proof.phase() == Phase.ATTEST && !path.isEmpty()) {
            context.groupCommit.record(new JournalRecord.Adopted(proof.bare()));
            chargeRates(partition, path);
            certify(partition, path, leaf, () -> proof);
        } else if (leaf.outranks(partition.lock().leaf())) {
            context.groupCommit.record(new JournalRecord.Adopted(proof.bare()));
            partition.raiseLock(Lock.of(proof));
        }
        partition.markChanged();
        return true;
    }

    /**
     * A replica takes no lock of a recovery's views unless it knows that the recovery has kept its certified head. Such a lock
     * would hide for good that it is on a lost branch.
     */
    private boolean isBarredByRecovery(Partition partition, QuorumProof proof) {
        RecoveryBases recovery = context.recovery.enacted();
        return recovery.endsBefore(proof.leaf().view())
                || partition.holdsLostBatches()
                || (proof.phase() == Phase.ATTEST && recovery.givesUp(proof.leaf()));
    }

    /**
     * A lock from before a recovery may name a governance height that was lost. Every later batch would have to name that height
     * too, and nobody could prepare one until the governance log had grown back.
     */
    private boolean restsOnLostDecisions(Leaf leaf, Batch last) {
        return last.header().governanceHeight() > partitions.governanceHeight()
                && context.recovery.enacted().givesUp(leaf);
    }

    /** Liars can keep a certificate from this replica, but not an honest leader's proposal. So what it prepared counts as live. */
    private void chargeRates(Partition partition, List<Batch> path) {
        for (Batch batch : partition.slots.isEmpty() ? List.<Batch>of() : path) {
            partition.slots.stream()
                    .filter(slot -> slot.isPrepared && slot.batch.isSameAs(batch))
                    .findFirst()
                    .ifPresent(slot -> partitions.rateQuotas.onLogged(batch, slot.round.proposer));
        }
    }

    /** Finds a height at which the proven batches differ from the certified head, or from what their view's leader sent here. */
    private void noticeContradiction(Partition partition, QuorumProof proof, List<Batch> batches) {
        ChainHead head = partition.chain.certified();
        if (head.height() > 0 && Chain.contradict(batches, head.height(), head.hash())) {
            evidenceFinder.onContradicted(partition, head.height(), proof, batches);
            return;
        }
        for (Slot slot : partition.slots) {
            // The peers are asked for what follows the height below, and no batch has height 0.
            if (slot.leaf.height() > 0
                    && slot.leaf.view() == proof.leaf().view()
                    && (slot.leaf.height() == proof.leaf().height()
                            ? !slot.leaf.equals(proof.leaf())
                            : Chain.contradict(batches, slot.leaf.height(), slot.leaf.batchHash()))) {
                evidenceFinder.onContradicted(partition, slot.leaf.height(), proof, batches);
                return;
            }
        }
    }

    /** An honest leader proposes one batch for each view and height, across restarts too: see {@link Partition#mayPropose}. */
    private void noticeRival(Partition partition, Leaf proven) {
        for (Slot slot : partition.slots) {
            if (slot.leaf.view() == proven.view()
                    && slot.leaf.height() == proven.height()
                    && !slot.leaf.batchHash().equals(proven.batchHash())) {
                accusations.onEquivocated(slot.round.proposer);
            }
        }
    }
}
