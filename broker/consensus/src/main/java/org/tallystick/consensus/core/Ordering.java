package org.tallystick.consensus.core;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.agrona.collections.IntHashSet;
import org.tallystick.consensus.env.Clock;
import org.tallystick.consensus.env.Effects;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Statement;
import org.tallystick.consensus.rules.Chain;
import org.tallystick.consensus.rules.Holdings;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.SignedVote;

/** The normal case: takes each proposed leaf through PREPARE, COMMIT and ATTEST to its certificate. */
final class Ordering {
    /** A whole pipeline, in case this replica is late in entering its view. */
    private static final int MAX_LEAVES_OF_OTHER_VIEWS = Limits.MAX_RANGE_BATCHES / 2;

    private final Partition.Shared shared;
    private final Clock clock;
    private final Effects effects;
    private final Partitions partitions;
    private final Rounds rounds;
    private final BatchRules rules;
    private final Vetoes vetoes;
    private final Certification certification;
    private final Prefetch prefetch;
    private final int quorum;

    Ordering(
            Partition.Shared shared,
            Clock clock,
            Effects effects,
            Partitions partitions,
            Rounds rounds,
            BatchRules rules,
            Vetoes vetoes,
            Certification certification) {
        this.shared = shared;
        this.clock = clock;
        this.effects = effects;
        this.partitions = partitions;
        this.rounds = rounds;
        this.rules = rules;
        this.vetoes = vetoes;
        this.certification = certification;
        this.prefetch = new Prefetch(shared.listener());
        this.quorum = shared.seat().quorum();
    }

    /** This replica's own proposal. It need not wait for a sync, since a proposal is no vote. The price: see {@link Partition#needsRenewal}. */
    void propose(List<Proposal.Entry> entries) {
        var proposing = new IntHashSet(2 * entries.size());
        for (Proposal.Entry entry : entries) {
            int id = entry.batch().partition();
            shared.invariants()
                    .check(
                            proposing.add(id) && mayPropose(entry),
                            id,
                            "a leader proposes one batch for each view and height");
        }
        var proposal = new Proposal(entries);
        effects.broadcast(proposal);
        var admitted = new BitSet();
        admitted.set(0, entries.size());
        onProposal(shared.seat().member(), proposal, admitted);
        for (Proposal.Entry entry : entries) {
            Partition partition =
                    Objects.requireNonNull(partitions.get(entry.batch().partition()));
            // If it could not back its own batch it would propose that height again. It asks for a fresh view instead.
            if (!partition.chain.tip().hash().equals(entry.batch().hash())) {
                partition.stopProposing();
            }
        }
    }

    private boolean mayPropose(Proposal.Entry entry) {
        Partition partition = partitions.get(entry.batch().partition());
        if (partition == null || !partition.mayPropose() || entry.view() != partition.view()) {
            return false;
        }
        Batch inherited = partition.inherited();
        return shared.groupCommit().ensureSignedSince(partition.viewSyncedByFlush())
                && (inherited == null
                        ? entry.batch()
                                .header()
                                .parent()
                                .equals(partition.chain.tip().hash())
                        : entry.batch().isSameAs(inherited));
    }

    /** The inspector has checked that the proposer leads each entry's view. */
    void onProposal(int proposer, Proposal proposal, BitSet admitted) {
        if (rounds.get(proposal.bundle().id()) != null) {
            return;
        }
        var round = new Round(shared.seat(), clock, proposer, proposal, admitted);
        rounds.open(round);
        round.forEachOpenSlot(this::place);
        advance(round);
    }

    boolean isSettled(Statement.Vote vote) {
        Round round = rounds.get(vote.bundle());
        return round == null
                ? rounds.wasFinished(vote.bundle())
                : round.voteCount(vote.phase()).isFull();
    }

    /** The vote is the envelope's statement at {@code index}. */
    void onVote(Statement.Vote vote, Envelope envelope, int index) {
        if (isSettled(vote)) {
            return;
        }
        Round round = rounds.get(vote.bundle());
        var signed = new SignedVote(vote.leaves(), envelope.proofOf(index));
        if (round == null) {
            rounds.keepEarly(vote.bundle(), vote.phase(), signed);
        } else if (round.voteCount(vote.phase()).count(signed)) {
            advance(round);
        }
    }

    /** Gives the partition's waiting leaves another try. A leaf that cannot be voted on yet holds up no other. */
    void retry(Partition partition) {
        if (!partition.hasFinishedSlots && (!partition.hasStuckSlots || waitsBehindAGap(partition))) {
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

    /** A replica that is catching up gets many leaves that cannot move, and must not go through them all for each one more. */
    private static boolean waitsBehindAGap(Partition partition) {
        return !partition.slots.isEmpty()
                && partition.slots.getFirst().leaf.view() == partition.view()
                && partition.slots.getFirst().leaf.height() > partition.chain.tipHeight() + 1;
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
            if (slot.round.proposer == shared.seat().member() && slot.leaf.view() < partition.view()) {
                // Frees this node's allowance for the new view's proposals.
                rounds.close(slot);
            } else if (!slot.isPrepared
                    || slot.leaf.height() <= partition.certifiedHeight()
                    || slot.votes(Phase.ATTEST) >= quorum) {
                var proofs = new RoundProofs(slot.round);
                advance(slot, proofs);
                proofs.journal(shared.groupCommit());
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
        prefetchFor(round);
        var proofs = new RoundProofs(round);
        for (Slot slot : round.slots) {
            if (slot != null && mayMove(slot)) {
                advance(slot, proofs);
            }
        }
        proofs.journal(shared.groupCommit());
    }

    /** Nearly always a round's slots move together, so the first tells which step comes. */
    private void prefetchFor(Round round) {
        var moving = new ArrayList<Slot>(round.openSlots);
        for (Slot slot : round.slots) {
            if (slot != null && mayMove(slot)) {
                moving.add(slot);
            }
        }
        if (moving.size() < 2) {
            return;
        }
        if (moving.getFirst().votes(Phase.ATTEST) >= quorum) {
            prefetch.forCertifying(moving);
        } else if (moving.getFirst().isPrepared) {
            prefetch.forVoting(moving);
        } else {
            prefetch.forPreparing(moving);
        }
    }

    /** Tells from the round alone, as looking at a partition is what takes time. */
    private boolean mayMove(Slot slot) {
        return !slot.isAttested
                || slot.votes(Phase.ATTEST) >= quorum
                || (!slot.isLocked && slot.votes(Phase.PREPARE) >= quorum);
    }

    private void advance(Slot slot, RoundProofs proofs) {
        Partition partition = slot.partition;
        if (partition == null) {
            return;
        }
        if (slot.leaf.height() <= partition.certifiedHeight()) {
            rounds.close(slot);
            return;
        }
        // Once a quorum has attested, every honest replica can attest too, so nobody needs an earlier vote.
        // A replica that is behind thus does less for each batch than one that keeps up. It still attests,
        // as liars may have shown their votes only to it.
        boolean needsVotes = slot.votes(Phase.ATTEST) < quorum;
        if (needsVotes
                && !slot.isPrepared
                && !slot.isRejected
                && partition.mayPrepare(slot.leaf.view(), slot.leaf.height())) {
            prepare(partition, slot);
        }
        if (needsVotes
                && slot.isPrepared
                && !slot.isLocked
                && slot.votes(Phase.PREPARE) >= quorum
                && partition.mayVoteIn(slot.leaf.view())) {
            partition.commit(slot, proofs.add(Phase.PREPARE, slot.index));
        }
        // More than f attestations include an honest one, whose signer saw a quorum commit.
        if (slot.votes(Phase.COMMIT) >= quorum
                || slot.votes(Phase.ATTEST) > shared.seat().maxFaulty()) {
            attestAndCertify(partition, slot, proofs);
        }
        partition.hasStuckSlots |= !slot.isClosed && (!slot.isPrepared || slot.votes(Phase.ATTEST) >= quorum);
    }

    /**
     * Within a view a replica backs one chain only. Any two quorums share an honest member, so all the leaves that a
     * quorum prepares in a view lie on one chain, and that chain extends the view's base (P2).
     */
    private void prepare(Partition partition, Slot slot) {
        Chain chain = partition.chain;
        // The view's inherited batch was judged when it was first prepared. Judging it again could wedge the partition.
        if (!slot.leaf.batchHash().equals(chain.tip().hash())) {
            if (!rules.isNext(partition, slot)) {
                return;
            }
            if (!rules.isValid(partition, slot)) {
                slot.isRejected = true;
                return;
            }
            partition.back(slot.batch, slot.proposer());
            slot.backedAt = chain.rewinds();
        }
        partition.prepare(slot, clock.now());
    }

    /** What a quorum has committed is final in every view, so this needs no earlier vote by this replica. */
    private void attestAndCertify(Partition partition, Slot slot, RoundProofs proofs) {
        boolean shouldAttest = !slot.isAttested && partition.maySpeak();
        // Each attestation follows a sync, so a certificate shows that a quorum has the batch on its disks (P1, P5).
        boolean isCertified = slot.votes(Phase.ATTEST) >= quorum;
        if ((!shouldAttest && !isCertified)
                || shared.eligibility().recovery().enacted().givesUp(slot.leaf)
                || (!slot.isPrepared && !vetoes.mayStore(slot.batch))) {
            return;
        }
        // Only a certificate needs the path itself. That there is one is plain for a batch that is backed.
        boolean isBacked = slot.backedAt == partition.chain.rewinds();
        List<Batch> path = isBacked && !isCertified ? List.of() : partition.chain.pathThrough(List.of(slot.batch));
        if (path == null || !(slot.isAttested || partition.agreesWithItsCommit(List.of(slot.batch)))) {
            return;
        }
        if (!isBacked) {
            partition.hold(slot.batch, Holdings.NOBODY);
        }
        if (shouldAttest) {
            partition.attest(slot);
        }
        if (isCertified) {
            // A leader can see to it that its large batches are certified only as ancestors. They are charged all the
            // same.
            certification.noteLiveBatches(partition, path.subList(0, path.size() - 1));
            shared.listener().onLiveBatch(slot.proposer(), slot.batch);
            certification.certify(partition, path, slot.leaf, proofs.add(Phase.ATTEST, slot.index));
            rounds.close(slot);
        }
    }
}
