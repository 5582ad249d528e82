package org.tallystick.consensus.evidence;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.tallystick.consensus.core.Epochs;
import org.tallystick.consensus.core.Partition;
import org.tallystick.consensus.core.Slot;
import org.tallystick.consensus.env.Clock;
import org.tallystick.consensus.env.Environment;
import org.tallystick.consensus.env.Timings;
import org.tallystick.consensus.message.EvidenceNotice;
import org.tallystick.consensus.message.Height;
import org.tallystick.consensus.message.HistoryQuery;
import org.tallystick.consensus.message.HistoryQuery.Purpose;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.consensus.message.LeaderVote;
import org.tallystick.consensus.rules.Chain;
import org.tallystick.ledger.crypto.SignatureCache;
import org.tallystick.ledger.evidence.Evidence;
import org.tallystick.ledger.evidence.EvidenceSet;
import org.tallystick.ledger.evidence.LeafVotes;
import org.tallystick.ledger.evidence.ProvenOffence;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.ProofCache;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.proof.SignedVote;
import org.tallystick.ledger.proof.Verifier;
import org.tallystick.ledger.rate.TokenBucket;

/**
 * Finds the two halves of a lie, which a careful liar never shows to one member, and passes the evidence on. It is called
 * only where something has gone wrong already, and all that it sends and checks is paced. See docs/guides/evidence.md.
 */
public final class EvidenceFinder {
    private static final long STEP_MICROS = Timings.LEAST_PERIOD_MICROS;
    private static final int BURST = 4;
    private static final long REPEAT_MICROS = 2 * Timings.SILENCE_MICROS;
    private static final int REMEMBERED_SIGNATURES = 64;

    /** What this replica had seen in a partition when a certificate contradicted it. Each peer may answer once. */
    private record Inquiry(List<LeafVotes> seen, BitSet answered) {}

    private final Environment env;
    private final Epochs epochs;
    private final Consumer<ProvenOffence> onNews;
    private final EvidenceSet evidenceSet = new EvidenceSet();
    private final ProofCache proofs = new ProofCache(new SignatureCache(REMEMBERED_SIGNATURES));
    private final LinkedHashMap<Integer, Inquiry> inquiries = new LinkedHashMap<>();
    private final TokenBucket inquiryPace = new TokenBucket(() -> STEP_MICROS, BURST);

    /** By the member that shows a leader's vote, this one included. */
    private final TokenBucket[] leaderVotePaces;

    private long repeatedAt = Clock.NEVER;
    private int repeats;

    public EvidenceFinder(Environment env, Epochs epochs, Consumer<ProvenOffence> onNews) {
        this.onNews = onNews;
        this.env = env;
        this.epochs = epochs;
        leaderVotePaces = TokenBucket.several(env.seat().size(), STEP_MICROS, BURST);
    }

    /** The leader may have split the replicas, so that no batch found a quorum and nobody has seen both. */
    public void onBlamingLeader(Partition partition) {
        TokenBucket pace = leaderVotePaces[env.self()];
        if (env.now() < pace.nextAt()) {
            return;
        }
        for (Slot slot : partition.slots()) {
            if (!slot.isClosed() && slot.leaf.view() == partition.view()) {
                QuorumProof seen = slot.votesSeen(Phase.PREPARE);
                for (SignedVote vote : seen.votes()) {
                    if (vote.signer() == partition.leader()) {
                        pace.spend(env.now());
                        var alone = new QuorumProof(Phase.PREPARE, slot.leaf, seen.path(), List.of(vote));
                        env.effects().broadcast(new LeaderVote(alone));
                        return;
                    }
                }
            }
        }
    }

    public void onLeaderVote(int sender, Partition partition, LeaderVote leaderVote) {
        if (leaderVotePaces[sender].trySpend(env.now())) {
            compare(
                    LeafVotes.of(leaderVote.vote()),
                    votesAt(partition, leaderVote.vote().leaf().height()));
        }
    }

    /** Finds a height at which the proven batches differ from the certified head, or from what their view's leader sent here. */
    public void onProof(Partition partition, QuorumProof proof, List<Batch> batches) {
        ChainHead head = partition.chain.certified();
        if (head.height() > 0 && Chain.contradict(batches, head.height(), head.hash())) {
            onContradicted(partition, head.height(), proof, batches);
            return;
        }
        for (Slot slot : partition.slots()) {
            // The peers are asked for what follows the height below, and no batch has height 0.
            if (slot.leaf.height() > 0
                    && slot.leaf.view() == proof.leaf().view()
                    && (slot.leaf.height() == proof.leaf().height()
                            ? !slot.leaf.equals(proof.leaf())
                            : Chain.contradict(batches, slot.leaf.height(), slot.leaf.batchHash()))) {
                onContradicted(partition, slot.leaf.height(), proof, batches);
                return;
            }
        }
    }

    /**
     * A quorum's proof contradicts what this replica holds at that height. It may be for a later batch, or lack the liar's
     * vote, so the peers are asked for their own certificates of that height.
     */
    public void onContradicted(Partition partition, long height, QuorumProof proof, List<Batch> batches) {
        if (!inquiryPace.trySpend(env.now())) {
            return;
        }
        List<LeafVotes> seen = votesAt(partition, height);
        var theirs = new LeafVotes(proof, batches.stream().map(Batch::header).toList());
        compare(theirs, seen);
        seen.add(theirs);
        inquiries.putLast(partition.id, new Inquiry(seen, new BitSet()));
        if (inquiries.size() > BURST) {
            inquiries.pollFirstEntry();
        }
        env.effects().broadcast(new HistoryQuery(Purpose.COMPARISON, 0, List.of(new Height(partition.id, height - 1))));
    }

    public void onAnswer(int sender, HistoryReply reply) {
        for (CertifiedRange range : reply.ranges()) {
            Inquiry inquiry = inquiries.get(range.partition());
            if (inquiry != null && !inquiry.answered().get(sender)) {
                inquiry.answered().set(sender);
                LeafVotes answer = LeafVotes.of(range);
                compare(answer, inquiry.seen());
                inquiry.seen().add(answer);
            }
        }
    }

    /** The lock, and the votes on a few leaves of that height. A liar could have proposed thousands. */
    private static List<LeafVotes> votesAt(Partition partition, long height) {
        var seen = new ArrayList<LeafVotes>();
        Supplier<QuorumProof> lock = partition.lock().proof();
        if (lock != null) {
            seen.add(LeafVotes.of(lock.get()));
        }
        partition.slots().stream()
                .filter(slot -> slot.leaf.height() == height)
                .sorted(Comparator.comparing(slot -> !slot.isPrepared()))
                .limit(BURST)
                .forEach(slot ->
                        Stream.of(Phase.values()).forEach(phase -> seen.add(LeafVotes.of(slot.votesSeen(phase)))));
        return seen;
    }

    private void compare(LeafVotes one, List<LeafVotes> others) {
        var verifier = new Verifier(epochs.roster(), proofs);
        for (LeafVotes other : others) {
            Evidence.between(verifier, env.seat().groupId(), one, other).ifPresent(this::keep);
        }
    }

    public void keep(ProvenOffence found) {
        if (evidenceSet.add(found)) {
            onNews.accept(found);
            env.effects().evidenceFound(found);
            env.effects().broadcast(new EvidenceNotice(found.evidence()));
        }
    }

    /** A peer may have been down, or lost its disk, so the cases are told again in turn. */
    public void step() {
        List<ProvenOffence> cases = evidenceSet.cases();
        if (!cases.isEmpty() && env.since(repeatedAt) >= REPEAT_MICROS) {
            repeatedAt = env.now();
            repeats = (repeats + 1) % cases.size();
            env.effects().broadcast(new EvidenceNotice(cases.get(repeats).evidence()));
        }
    }
}
