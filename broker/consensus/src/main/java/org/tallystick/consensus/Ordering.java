package org.tallystick.consensus;

import java.util.BitSet;
import java.util.List;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Enactment;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.SignedVote;

/** The normal case: takes each proposed leaf through PREPARE, COMMIT and ATTEST to its certificate. */
final class Ordering {
    /** A whole pipeline, in case this replica is late in entering its view. */
    private static final int MAX_LEAVES_OF_OTHER_VIEWS = Limits.MAX_RANGE_BATCHES / 2;

    private final Context context;
    private final Partitions partitions;
    private final Rounds rounds;
    private final Certification certification;
    private final int quorum;

    Ordering(Context context, Partitions partitions, Rounds rounds, Certification certification) {
        this.context = context;
        this.partitions = partitions;
        this.rounds = rounds;
        this.certification = certification;
        this.quorum = context.seat.quorum();
    }

    /** The inspector has checked that the proposer leads each entry's view. */
    void onProposal(int proposer, Proposal proposal, BitSet admitted) {
        if (rounds.get(proposal.bundle().id()) != null) {
            return;
        }
        var round = new Round(context, proposer, proposal, admitted);
        rounds.open(round);
        round.forEachOpenSlot(this::place);
        advance(round);
    }

    /** The vote is the envelope's statement at {@code index}. */
    void onVote(Statement.Vote vote, Envelope envelope, int index) {
        Round round = rounds.get(vote.bundle());
        if (round == null
                ? rounds.wasFinished(vote.bundle())
                : round.voteCount(vote.phase()).isFull()) {
            return;
        }
        var signed = new SignedVote(vote.leaves(), envelope.endorsementOf(index));
        if (round == null) {
            rounds.keepEarly(vote.bundle(), vote.phase(), signed);
        } else if (round.voteCount(vote.phase()).count(signed)) {
            advance(round);
        }
    }

    /** Gives the partition's waiting leaves another try. A leaf that cannot be voted on yet holds up no other. */
    void retry(Partition partition) {
        if (!partition.hasStuckSlots && !partition.hasFinishedSlots) {
            return;
        }
        partition.hasFinishedSlots = false;
        List<Slot> slots = partition.slots;
        while (!slots.isEmpty() && slots.getFirst().isClosed) {
            slots.removeFirst();
        }
        if (!slots.isEmpty()
                && (partition.hasStuckSlots || slots.getFirst().leaf.height() <= partition.certifiedHeight())) {
            retryEach(partition);
        }
    }

    private void retryEach(Partition partition) {
        partition.hasStuckSlots = false;
        long heldHeight = 0;
        for (int i = 0; i < partition.slots.size(); i++) {
            Slot slot = partition.slots.get(i);
            if (slot.leaf.height() > Math.max(heldHeight, partition.chain.tipHeight()) + 1
                    && slot.leaf.view() == partition.view()) {
                // A replica that is behind has many of these, and none can move before its parent has.
                partition.hasStuckSlots = true;
                continue;
            }
            if (slot.isClosed) {
                continue;
            }
            if (slot.round.proposer == context.self() && slot.leaf.view() < partition.view()) {
                // Frees this node's allowance for the new view's proposals.
                rounds.close(slot);
            } else if (!slot.isPrepared
                    || slot.leaf.height() <= partition.certifiedHeight()
                    || slot.votes(Phase.ATTEST) >= quorum) {
                var roundProofs = new RoundProofs(slot.round);
                advance(slot, roundProofs);
                roundProofs.journal(context.groupCommit);
            }
            heldHeight = slot.isAttested ? slot.leaf.height() : heldHeight;
        }
        partition.slots.removeIf(slot -> slot.isClosed);
    }

    /** Leaves may have been waiting for their partition, their governance height, or this replica's right to vote. */
    void retryAll() {
        rounds.forEach(round -> round.forEachOpenSlot(slot -> {
            place(slot);
            if (slot.partition != null) {
                slot.partition.hasStuckSlots = true;
            }
        }));
    }

    private void place(Slot slot) {
        Partition partition = partitions.get(slot.leaf.partition());
        if (partition == null) {
            return;
        }
        if (slot.partition == null) {
            slot.isRejected = slot.isRejected || isOneTooMany(partition, slot);
            if (slot.isRejected) {
                return;
            }
            slot.partition = partition;
            int position = partition.slots.size();
            while (position > 0 && partition.slots.get(position - 1).leaf.height() > slot.leaf.height()) {
                position--;
            }
            partition.slots.add(position, slot);
        }
        partition.markChanged();
    }

    /** Any member leads some view to come. Its leaves for those must not make each step of the present one costly. */
    private static boolean isOneTooMany(Partition partition, Slot slot) {
        return slot.leaf.view() != partition.view()
                && partition.slots.stream()
                                .filter(other -> other.round.proposer == slot.round.proposer)
                                .count()
                        >= MAX_LEAVES_OF_OTHER_VIEWS;
    }

    private void advance(Round round) {

        var roundProofs = new RoundProofs(round);
        for (Slot slot : round.slots) {
            if (slot != null && mayMove(slot)) {
                advance(slot, roundProofs);
            }
        }
        roundProofs.journal(context.groupCommit);
    }

    /** Tells from the round alone, as looking at a partition is what takes time. */
    private boolean mayMove(Slot slot) {
        return !slot.isAttested
                || slot.votes(Phase.ATTEST) >= quorum
                || (!slot.isLocked && slot.votes(Phase.PREPARE) >= quorum);
    }

    private void advance(Slot slot, RoundProofs roundProofs) {
        Partition partition = slot.partition;
        if (partition == null) {
            return;
        }
        if (slot.leaf.height() <= partition.certifiedHeight()) {
            rounds.close(slot);
            return;
        }
        if (!slot.isPrepared && !slot.isRejected && partition.mayPrepare(slot.leaf)) {
            prepare(partition, slot);
        }
        if (slot.isPrepared
                && !slot.isLocked
                && slot.votes(Phase.PREPARE) >= quorum
                && partition.mayVoteIn(slot.leaf.view())) {
            slot.isLocked = true;
            partition.raiseLock(new Lock(slot.leaf, roundProofs.add(Phase.PREPARE, slot.index)));
            context.groupCommit.vote(Phase.COMMIT, slot);
        }
        // More than f attestations include an honest one, whose signer saw a quorum commit.
        if (slot.votes(Phase.COMMIT) >= quorum || slot.votes(Phase.ATTEST) > context.seat.maxFaulty()) {
            commit(partition, slot, roundProofs);
        }
        partition.hasStuckSlots |= !slot.isClosed && (!slot.isPrepared || slot.votes(Phase.ATTEST) >= quorum);
    }

    /**
     * Within a view a replica backs one chain only. Any two quorums share an honest member, so all the leaves that a
     * quorum prepares in a view lie on one chain, and that chain extends the view's base.
     */
    private void prepare(Partition partition, Slot slot) {
        Chain chain = partition.chain;
        // The view's inherited batch was judged when it was first prepared. Judging it again could wedge the partition.
        if (!slot.leaf.batchHash().equals(chain.tip().hash())) {
            int leader = slot.round.proposer;
            if (!isNext(chain, slot.batch)
                    || (leader != context.self() && !context.uncertifiedBytes.hasRoomFor(leader, context.now))) {
                return;
            }
            if (!isValid(partition, slot)) {
                slot.isRejected = true;
                return;
            }
            partition.back(slot.batch, leader);
            slot.backedAt = chain.rewinds();
        }
        slot.isPrepared = true;
        partition.prepare(slot.leaf);
        context.groupCommit.vote(Phase.PREPARE, slot);
    }

    /** What fails here may pass later. */
    private boolean isNext(Chain chain, Batch batch) {
        return chain.tip().isFollowedBy(batch.header())
                && batch.header().governanceHeight() <= partitions.governanceHeight()
                && !chain.awaitsGovernanceCertificate()
                && context.diskSpace.mayPrepare(batch)
                && context.diskShares.mayPrepare(batch)
                && chain.backsLessThan(Limits.MAX_RANGE_BATCHES, Limits.MAX_RANGE_BYTES - Limits.MAX_BATCH_BYTES);
    }

    private boolean isValid(Partition partition, Slot slot) {
        BatchHeader header = slot.batch.header();
        long clock = slot.round.arrivedAtWallMillis;
        long tolerance = context.tuning.clockToleranceMillis();
        if (header.governanceHeight() < Math.max(partition.createdAt, partitions.minGovernanceHeight())) {
            return false;
        }
        if (header.epoch() != context.epochs.at(header.governanceHeight())
                || (partition.id == Catalog.GOVERNANCE_PARTITION
                        && !(keepsEpochsApart(slot.batch) && fitsShares(partition, slot.batch)))) {
            return false;
        }
        if (slot.batch.checkpoint() != null) {
            return CheckpointTimers.isValid(
                    context, partition, slot.batch, clock, partitions.publishRights.settledHeight());
        }
        return slot.isAdmitted
                && !partition.hasUnstatedRecovery()
                && !(partition.checksSignatures && slot.hasTags)
                && header.timeMillis() >= clock - tolerance
                && header.timeMillis()
                        <= Math.max(clock + tolerance, partition.chain.tip().timeMillis())
                && partitions.publishRights.allowsAll(partition, slot.batch)
                && partitions.rateQuotas.admitsAll(slot.batch, slot.round.proposer)
                && partition.chain.sequences().areNext(slot.batch);
    }

    private boolean fitsShares(Partition partition, Batch batch) {
        return batch.slices().stream()
                .allMatch(
                        partitions.governanceSharesFor(partition, batch.header().timeMillis()));
    }

    /** So of all the governance log's batches of one epoch, only the last can prove a change of the roster. */
    private boolean keepsEpochsApart(Batch batch) {
        return batch.header().epoch() == partitions.enactedEpoch()
                && (batch.slices().size() == 1 || batch.slices().stream().noneMatch(Enactment::isBarrier));
    }

    /** What a quorum has committed is final in every view, so this needs no earlier vote by this replica. */
    private void commit(Partition partition, Slot slot, RoundProofs roundProofs) {
        boolean shouldAttest = !slot.isAttested && partition.maySpeak();
        boolean isCertified = slot.votes(Phase.ATTEST) >= quorum;
        if ((!shouldAttest && !isCertified)
                || context.recovery.enacted().givesUp(slot.leaf)
                || (!slot.isPrepared && !context.diskSpace.mayStore(List.of(slot.batch)))) {
            return;
        }
        // Only a certificate needs the path itself. That there is one is plain for a batch that is backed.
        boolean isBacked = slot.backedAt == partition.chain.rewinds();
        List<Batch> path = isBacked && !isCertified ? List.of() : partition.chain.pathThrough(List.of(slot.batch));
        if (path == null || !(slot.isAttested || partition.agreesWithItsCommit(List.of(slot.batch)))) {
            return;
        }
        if (!isBacked) {
            partition.hold(slot.batch, UncertifiedBytes.NOBODY);
        }
        if (shouldAttest) {
            slot.isAttested = true;
            partition.commit(slot.leaf);
            context.groupCommit.vote(Phase.ATTEST, slot);
            partition.markChanged();
        }
        if (isCertified) {
            partitions.rateQuotas.onLogged(slot.batch, slot.round.proposer);
            certification.certify(partition, path, slot.leaf, roundProofs.add(Phase.ATTEST, slot.index));
            rounds.close(slot);
        }
    }
}
