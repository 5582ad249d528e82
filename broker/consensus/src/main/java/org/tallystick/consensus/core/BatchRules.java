package org.tallystick.consensus.core;

import org.tallystick.consensus.rules.Chain;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Enactment;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.log.Limits;

/** What a voter requires of a new batch before it prepares it. The inspector has already checked all that needs no state. */
final class BatchRules {
    private final Partitions partitions;
    private final Epochs epochs;
    private final Checkpoints checkpoints;
    private final Vetoes vetoes;
    private final long toleranceMillis;

    BatchRules(Partitions partitions, Epochs epochs, Checkpoints checkpoints, Vetoes vetoes, long toleranceMillis) {
        this.partitions = partitions;
        this.epochs = epochs;
        this.checkpoints = checkpoints;
        this.vetoes = vetoes;
        this.toleranceMillis = toleranceMillis;
    }

    /** What fails here may pass later. A batch must follow the tip, so offsets have no gaps (P2). */
    boolean isNext(Partition partition, Slot slot) {
        Chain chain = partition.chain;
        Checkpoint checkpoint = slot.batch.checkpoint();
        return slot.batch.follows(chain.tip())
                && slot.batch.governanceHeight() <= partitions.governanceHeight()
                && !chain.awaitsGovernanceCertificate()
                && chain.backsLessThan(Limits.MAX_RANGE_BATCHES, Limits.MAX_RANGE_BYTES - Limits.MAX_BATCH_BYTES)
                && vetoes.hasRoomFor(partition, slot.proposer(), slot.batch)
                && (checkpoint == null || Checkpoints.hasItsTimePassed(partition, checkpoint));
    }

    /** What fails here is rejected for good. */
    boolean isValid(Partition partition, Slot slot) {
        Batch batch = slot.batch;
        long clock = slot.round.arrivedAtWallMillis;
        if (batch.governanceHeight() < Math.max(partition.createdAt, partitions.minGovernanceHeight())
                || batch.level() != partitions.catalog().levelFor(partition.id, batch.governanceHeight())
                // Readers name a publisher's member by the batch's epoch (P10).
                || batch.epoch() != epochs.at(batch.governanceHeight())
                || (partition.id == Catalog.GOVERNANCE_PARTITION
                        && !(keepsEpochsApart(batch) && fitsShares(partition, batch)))) {
            return false;
        }
        if (batch.isCheckpoint()) {
            return checkpoints.isValid(partition, batch, clock) && vetoes.statesEnoughTime(partition, batch);
        }
        // Each slice comes from its publisher (P6), and carries that publisher's next sequence number (P4).
        return slot.isAdmitted
                && !checkpoints.isResuming(partition)
                && !(partition.checksSignatures && slot.hasTags)
                && batch.timeMillis() >= clock - toleranceMillis
                && batch.timeMillis() <= Math.max(clock + toleranceMillis, partition.chain.tipMillis())
                && mayLogAll(partition, batch)
                && vetoes.isWithinRates(slot.proposer(), batch)
                && partition.chain.sequences().areNext(batch);
    }

    /** A liar would name an old governance height, so the one that this replica has held for a while counts too. */
    private boolean mayLogAll(Partition partition, Batch batch) {
        long named = batch.governanceHeight();
        long recent = partitions.rights().settledHeight();
        for (int i = 0; i < batch.sliceCount(); i++) {
            if (!partitions.mayLog(partition, batch.slice(i), named)
                    || (recent > named && !partitions.mayLog(partition, batch.slice(i), recent))) {
                return false;
            }
        }
        return true;
    }

    /** No member can fill the governance log (P9). */
    private boolean fitsShares(Partition partition, Batch batch) {
        return batch.slices().stream().allMatch(partitions.governanceSharesFor(partition, batch.timeMillis()));
    }

    /** So of all the governance log's batches of one epoch, only the last can prove a change of the roster. */
    private boolean keepsEpochsApart(Batch batch) {
        return batch.epoch() == partitions.catalog().roster().epoch()
                && (batch.slices().size() == 1 || batch.slices().stream().noneMatch(Enactment::isBarrier));
    }
}
