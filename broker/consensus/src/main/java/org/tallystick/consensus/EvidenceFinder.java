package org.tallystick.consensus;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.tallystick.consensus.message.EvidenceNotice;
import org.tallystick.consensus.message.Height;
import org.tallystick.consensus.message.HistoryQuery;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.consensus.message.LeaderVote;
import org.tallystick.ledger.crypto.SignatureCache;
import org.tallystick.ledger.evidence.Evidence;
import org.tallystick.ledger.evidence.EvidenceSet;
import org.tallystick.ledger.evidence.LeafVotes;
import org.tallystick.ledger.evidence.ProvenOffence;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.ProofCache;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.proof.SignedVote;
import org.tallystick.ledger.proof.Verifier;
import org.tallystick.ledger.rate.TokenBucket;

/**
 * Finds the two halves of a lie, which a careful liar never shows to one member, and passes the evidence on. It is called
 * only where something has gone wrong already, and all that it sends and checks is paced. See docs/evidence.md.
 */
final class EvidenceFinder {
    private static final long STEP_MICROS = 500_000;
    private static final int BURST = 4;
    private static final long REPEAT_MICROS = 2_000_000;
    private static final int REMEMBERED_SIGNATURES = 64;

    /** What this replica had seen in a partition when a certificate contradicted it. Each peer may answer once. */
    private record Inquiry(List<LeafVotes> testimonies, BitSet answered) {}

    private final Context context;
    private final EvidenceSet evidenceSet = new EvidenceSet();
    private final ProofCache proofs = new ProofCache(new SignatureCache(REMEMBERED_SIGNATURES));
    private final LinkedHashMap<Integer, Inquiry> inquiries = new LinkedHashMap<>();
    private final TokenBucket inquiryPace = new TokenBucket(() -> STEP_MICROS, BURST);

    /** By the member that exhibits, this one included. */
    private final TokenBucket[] exhibitPaces;

    private long repeatedAt = Context.NEVER;
    private int repeats;

    EvidenceFinder(Context context) {
        this.context = context;
        exhibitPaces = TokenBucket.several(context.seat.size(), STEP_MICROS, BURST);
    }

    /** The leader may have split the replicas, so that no batch found a quorum and nobody has seen both. */
    void onBlamingLeader(Partition partition) {
        TokenBucket pace = exhibitPaces[context.self()];
        if (context.now < pace.nextAt()) {
            return;
        }
        for (Slot slot : partition.slots) {
            if (!slot.isClosed && slot.leaf.view() == partition.view()) {
                QuorumProof seen = votesOn(slot, Phase.PREPARE);
                for (SignedVote vote : seen.votes()) {
                    if (vote.signer() == partition.leader()) {
                        pace.spend(context.now);
                        var alone = new QuorumProof(Phase.PREPARE, slot.leaf, seen.path(), List.of(vote));
                        context.effects.broadcast(new LeaderVote(alone));
                        return;
                    }
                }
            }
        }
    }

    void onExhibit(int sender, Partition partition, LeaderVote leaderVote) {
        if (exhibitPaces[sender].trySpend(context.now)) {
            compare(
                    LeafVotes.of(leaderVote.vote()),
                    testimoniesAt(partition, leaderVote.vote().leaf().height()));
        }
    }

    /**
     * A quorum's proof contradicts what this replica holds at that height. It may be for a later batch, or lack the liar's
     * vote, so the peers are asked for their own certificates of that height.
     */
    void onContradicted(Partition partition, long height, QuorumProof proof, List<Batch> batches) {
        if (!inquiryPace.trySpend(context.now)) {
            return;
        }
        List<LeafVotes> seen = testimoniesAt(partition, height);
        var theirs = new LeafVotes(proof, batches.stream().map(Batch::header).toList());
        compare(theirs, seen);
        seen.add(theirs);
        inquiries.putLast(partition.id, new Inquiry(seen, new BitSet()));
        if (inquiries.size() > BURST) {
            inquiries.pollFirstEntry();
        }
        context.effects.broadcast(
                new HistoryQuery(HistoryQuery.FOR_COMPARISON, List.of(new Height(partition.id, height - 1))));
    }

    void onAnswer(int sender, HistoryReply reply) {
        for (CertifiedRange range : reply.ranges()) {
            Inquiry inquiry = inquiries.get(range.partition());
            if (inquiry != null && !inquiry.answered().get(sender)) {
                inquiry.answered().set(sender);
                LeafVotes answer = LeafVotes.of(range);
                compare(answer, inquiry.testimonies());
                inquiry.testimonies().add(answer);
            }
        }
    }

    /** The lock, and the votes on a few leaves of that height. A liar could have proposed thousands. */
    private static List<LeafVotes> testimoniesAt(Partition partition, long height) {
        var seen = new ArrayList<LeafVotes>();
        Supplier<QuorumProof> lock = partition.lock().proof();
        if (lock != null) {
            seen.add(LeafVotes.of(lock.get()));
        }
        partition.slots.stream()
                .filter(slot -> slot.leaf.height() == height)
                .sorted(Comparator.comparing(slot -> !slot.isPrepared))
                .limit(BURST)
                .forEach(slot ->
                        Stream.of(Phase.values()).forEach(phase -> seen.add(LeafVotes.of(votesOn(slot, phase)))));
        return seen;
    }

    /** One of each member, who may have voted on the bundle's leaves a few at a time. */
    private static QuorumProof votesOn(Slot slot, Phase phase) {
        List<SignedVote> votes = slot.round.voteCount(phase).votes().stream()
                .filter(vote -> vote.leaves().contains(slot.index))
                .collect(Collectors.toMap(SignedVote::signer, vote -> vote, (first, _) -> first, TreeMap::new))
                .values()
                .stream()
                .toList();
        return new QuorumProof(phase, slot.leaf, slot.round.bundle.pathOf(slot.index), votes);
    }

    private void compare(LeafVotes one, List<LeafVotes> others) {
        var verifier = new Verifier(context.epochs.roster(), proofs);
        for (LeafVotes other : others) {
            Evidence.between(verifier, context.seat.groupId(), one, other).ifPresent(this::keep);
        }
    }

    void keep(ProvenOffence found) {
        if (evidenceSet.add(found)) {
            context.effects.evidenceFound(found);
            context.effects.broadcast(new EvidenceNotice(found.evidence()));
        }
    }

    /** A peer may have been down, or lost its disk, so the cases are told again in turn. */
    void step() {
        List<ProvenOffence> cases = evidenceSet.cases();
        if (!cases.isEmpty() && context.since(repeatedAt) >= REPEAT_MICROS) {
            repeatedAt = context.now;
            repeats = (repeats + 1) % cases.size();
            context.effects.broadcast(new EvidenceNotice(cases.get(repeats).evidence()));
        }
    }
}
