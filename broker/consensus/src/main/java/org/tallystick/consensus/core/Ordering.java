package org.tallystick.consensus.core;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.env.Clock;
import org.tallystick.consensus.env.Effects;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Statement;
import org.tallystick.consensus.rules.Holdings;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.LeafSet;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.proof.SignedVote;

/** The normal case: takes each proposed leaf through PREPARE, COMMIT and ATTEST to its certificate. */
final class Ordering {
    /** A whole pipeline, in case this replica is late in entering its view. */
    private static final int MAX_LEAVES_OF_OTHER_VIEWS = Limits.MAX_RANGE_BATCHES / 2;

    /** Fewer leaves than this are no backlog, and each is attested. */
    private static final int LEAST_KEPT_RUN = 8;

    private final Partition.Shared shared;
    private final Clock clock;
    private final Effects effects;
    private final Partitions partitions;
    private final Rounds rounds;
    private final BatchRules rules;
    private final Vetoes vetoes;
    private final Certification certification;
    private final int quorum;
    private final int oneHonest;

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
        this.oneHonest = shared.seat().maxFaulty() + 1;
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
            if (!partition.chain.endsIn(entry.batch().hash())) {
                partition.stopProposing();
                partition.markChanged();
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
                        ? partition.chain.endsIn(entry.batch().parent())
                        : entry.batch().isSameAs(inherited));
    }

    /** The inspector has checked that the proposer leads each entry's view. */
    void onProposal(int proposer, Proposal proposal, BitSet admitted) {
        if (rounds.get(proposal.bundle().id()) != null) {
            return;
        }
        shared.listener().beforePreparing(proposal);
        var round = new Round(shared.seat(), clock, proposer, proposal, admitted, partitions);
        rounds.open(round);
        round.forEachOpenSlot(this::place);
        advance(round, round.slots);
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
            return;
        }
        LeafSet moving = round.voteCount(vote.phase()).count(signed);
        if (moving != null) {
            advance(round, round.slotsOf(moving));
        }
    }

    /** Gives the partition's waiting leaves another try. A leaf that cannot be voted on yet holds up no other. */
    void retry(Partition partition) {
        if (!partition.hasFinishedSlots && (!partition.hasStuckSlots || waitsBehindAGap(partition))) {
            return;
        }
        partition.hasFinishedSlots = false;
        partition.dropClosedFirstSlots();
        List<Slot> slots = partition.slots();
        if (!slots.isEmpty()
                && (partition.hasStuckSlots || slots.getFirst().leaf.height() <= partition.certifiedHeight())) {
            retryEach(partition);
        }
    }

    /** A replica that is catching up gets many leaves that cannot move, and must not go through them all for each one more. */
    private static boolean waitsBehindAGap(Partition partition) {
        List<Slot> slots = partition.slots();
        return !slots.isEmpty()
                && slots.getFirst().leaf.view() == partition.view()
                && slots.getFirst().leaf.height() > partition.chain.tipHeight() + 1;
    }

    /**
     * A replica that has closed a gap may have kept many leaves behind it, each with a quorum's attestations. It takes them like a fetched
     * range, under one certificate. The last is left to be attested, which stands for them all. Returns true if it has taken any.
     */
    private boolean certifyKeptRun(Partition partition) {
        var run = new ArrayList<Slot>();
        long bytes = 0;
        for (Slot slot : partition.slots()) {
            if (slot.isClosed || slot.leaf.height() <= partition.certifiedHeight()) {
                continue;
            }
            boolean follows = run.isEmpty()
                    ? slot.batch.follows(partition.chain.certified())
                    : slot.batch.follows(run.getLast().batch);
            if (!follows
                    || needsVotes(slot)
                    || !vetoes.mayStore(slot.batch)
                    || run.size() == Limits.MAX_RANGE_BATCHES / 2
                    || bytes > Limits.MIB) {
                break;
            }
            run.add(slot);
            bytes += slot.batch.sizeBytes();
        }
        if (run.size() < LEAST_KEPT_RUN) {
            return false;
        }
        run.removeLast();
        Slot last = run.getLast();
        QuorumProof certificate = last.round.quorum(Phase.ATTEST).proofOf(last.index);
        List<Batch> batches = run.stream().map(slot -> slot.batch).toList();
        return certification.adopt(partition, new CertifiedRange(batches, certificate), null);
    }

    private void retryEach(Partition partition) {
        for (boolean mayHaveRun = true; mayHaveRun; ) {
            mayHaveRun = partition.slots().size() >= LEAST_KEPT_RUN && certifyKeptRun(partition);
        }
        partition.hasStuckSlots = false;
        long heldHeight = 0;
        for (Slot slot : List.copyOf(partition.slots())) {
            if (slot.leaf.height() > Math.max(heldHeight, partition.chain.tipHeight()) + 1
                    && slot.leaf.view() == partition.view()) {
                // A replica that is behind has many of these, and none can move before its parent has.
                partition.hasStuckSlots = true;
                continue;
            }
            if (slot.isClosed) {
                continue;
            }
            // The first frees this node's allowance for the new view's proposals.
            if ((slot.round.proposer == shared.seat().member() && slot.leaf.view() < partition.view())
                    || slot.leaf.height() <= partition.certifiedHeight()) {
                rounds.close(slot);
            } else if (!slot.isPrepared || slot.votes(Phase.ATTEST) >= quorum) {
                advance(slot.round, new Slot[] {slot});
            }
            heldHeight = slot.isAttested ? slot.leaf.height() : heldHeight;
        }
        partition.dropClosedSlots();
    }

    /** Leaves may have been waiting for their partition, their governance height, or this replica's right to vote. */
    void retryAll() {
        rounds.forEach(round -> round.forEachOpenSlot(this::place));
        rounds.forEach(round -> round.forEachPlacedSlot((partition, _) -> {
            partition.hasStuckSlots = true;
            partition.markChanged();
        }));
    }

    private void place(Slot slot) {
        Partition partition = partitions.get(slot.leaf.partition());
        if (partition != null && slot.partition == null) {
            slot.isRejected = slot.isRejected || isOneTooMany(partition, slot);
            if (!slot.isRejected) {
                slot.partition = partition;
                partition.addSlot(slot);
            }
        }
    }

    /** Any member leads some view to come. Its leaves for those must not make each step of the present one costly. */
    private static boolean isOneTooMany(Partition partition, Slot slot) {
        return slot.leaf.view() != partition.view()
                && partition.slots().stream()
                                .filter(other -> other.round.proposer == slot.round.proposer)
                                .count()
                        >= MAX_LEAVES_OF_OTHER_VIEWS;
    }

    /**
     * Takes some of a round's slots through each phase that the votes allow. Nearly always that is one phase for all of them, and the
     * round's counts rule the others out without a look at any slot.
     */
    private void advance(Round round, @Nullable Slot[] slots) {
        var proofs = new RoundProofs(round);
        VoteCount attests = round.voteCount(Phase.ATTEST);
        boolean votes = vetoes.mayVote();
        if (votes && round.lacksOwnVote(Phase.PREPARE)) {
            prepareEach(slots);
        }
        if (votes
                && round.lacksOwnVote(Phase.COMMIT)
                && round.voteCount(Phase.PREPARE).mayHave(quorum)) {
            shared.listener().beforeVoting(slots);
            commitEach(slots, proofs);
        }
        if (votes
                && round.lacksOwnVote(Phase.ATTEST)
                && (round.voteCount(Phase.COMMIT).mayHave(quorum) || attests.mayHave(oneHonest))) {
            shared.listener().beforeVoting(slots);
            attestEach(slots);
        }
        if (attests.mayHave(quorum)) {
            shared.listener().beforeCertifying(slots);
            certifyEach(round, slots, proofs);
        }
        proofs.journal(shared.groupCommit());
    }

    /** The slot's partition, or null if it has none yet or has nothing more to do there. */
    private @Nullable Partition awaiting(Slot slot) {
        Partition partition = slot.partition;
        if (partition == null || slot.isClosed) {
            return null;
        }
        if (slot.leaf.height() <= partition.certifiedHeight()) {
            rounds.close(slot);
            return null;
        }
        return partition;
    }

    /**
     * Once a quorum has attested, every honest replica can attest too, so nobody needs an earlier vote. A replica that is behind thus
     * does less for each batch than one that keeps up. It still attests, as liars may have shown their votes only to it.
     */
    private boolean needsVotes(Slot slot) {
        return slot.votes(Phase.ATTEST) < quorum;
    }

    private void prepareEach(@Nullable Slot[] slots) {
        for (Slot slot : slots) {
            Partition partition = slot == null || slot.isPrepared ? null : awaiting(slot);
            if (slot == null || partition == null) {
                continue;
            }
            if (needsVotes(slot) && partition.mayPrepare(slot.leaf.view(), slot.leaf.height())) {
                prepare(partition, slot);
            }
            partition.hasStuckSlots |= !slot.isPrepared;
        }
    }

    /**
     * Within a view a replica backs one chain only. Any two quorums share an honest member, so all the leaves that a
     * quorum prepares in a view lie on one chain, and that chain extends the view's base (P2).
     */
    private void prepare(Partition partition, Slot slot) {
        // The view's inherited batch was judged when it was first prepared. Judging it again could wedge the partition.
        if (!partition.chain.endsIn(slot.leaf.batchHash())) {
            // One that was refused may yet turn out to be that, since its proposal can overtake the view's start.
            if (slot.isRejected || !rules.isNext(partition, slot)) {
                return;
            }
            if (!rules.isValid(partition, slot)) {
                slot.isRejected = true;
                return;
            }
            partition.back(slot);
        }
        partition.prepare(slot, clock.now());
    }

    private void commitEach(@Nullable Slot[] slots, RoundProofs proofs) {
        for (Slot slot : slots) {
            if (slot != null && slot.isPrepared && !slot.isLocked && slot.votes(Phase.PREPARE) >= quorum) {
                Partition partition = awaiting(slot);
                if (partition != null && needsVotes(slot) && partition.mayVoteIn(slot.leaf.view())) {
                    partition.commit(slot, proofs.add(Phase.PREPARE, slot.index));
                }
            }
        }
    }

    /** More than f attestations include an honest one, whose signer saw a quorum commit. */
    private void attestEach(@Nullable Slot[] slots) {
        for (Slot slot : slots) {
            if (slot != null
                    && !slot.isAttested
                    && (slot.votes(Phase.COMMIT) >= quorum || slot.votes(Phase.ATTEST) >= oneHonest)) {
                Partition partition = awaiting(slot);
                if (partition != null && partition.maySpeak() && takeCommitted(partition, slot)) {
                    partition.attest(slot);
                }
            }
        }
    }

    /**
     * What a quorum has committed is final in every view, so this needs no earlier vote by this replica. Returns true if it now holds
     * the batch and its ancestors, and may attest or certify it.
     */
    private boolean takeCommitted(Partition partition, Slot slot) {
        boolean isBacked = partition.backs(slot);
        if (shared.eligibility().recovery().enacted().givesUp(slot.leaf)
                || (!slot.isPrepared && !vetoes.mayStore(slot.batch))
                || (!isBacked && partition.chain.pathThrough(List.of(slot.batch)) == null)
                || !(slot.isAttested || partition.agreesWithItsCommit(slot))) {
            return false;
        }
        if (!isBacked) {
            partition.hold(slot.batch, Holdings.NOBODY);
        }
        return true;
    }

    /** Each attestation follows a sync, so a certificate shows that a quorum has the batch on its disks (P1, P5). */
    private void certifyEach(Round round, @Nullable Slot[] slots, RoundProofs proofs) {
        var live = new ArrayList<Batch>(slots.length);
        for (Slot slot : slots) {
            Partition partition = slot == null || slot.votes(Phase.ATTEST) < quorum ? null : awaiting(slot);
            if (slot == null || partition == null) {
                continue;
            }
            List<Batch> path = takeCommitted(partition, slot) ? partition.chain.pathThrough(List.of(slot.batch)) : null;
            if (path == null) {
                partition.hasStuckSlots = true;
                continue;
            }
            if (path.size() > 1) {
                // A leader can see to it that its large batches are certified only as ancestors. They are charged all
                // the same.
                certification.noteLiveBatches(partition, path.subList(0, path.size() - 1));
            }
            live.add(slot.batch);
            certification.certify(partition, path, slot.leaf, proofs.add(Phase.ATTEST, slot.index), slot.index);
            rounds.finish(slot);
        }
        shared.listener().onLiveBatches(round.proposer, live);
    }
}
