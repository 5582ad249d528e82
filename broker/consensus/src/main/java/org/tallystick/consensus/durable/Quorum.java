package org.tallystick.consensus.durable;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.proof.Bundle;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.LeafSet;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.proof.SignedVote;
import org.tallystick.ledger.proof.Votes;

/**
 * The votes of one phase on one bundle. They are kept once, and each leaf's proof is cut from them when needed.
 *
 * @param common the votes of every leaf's proof, or null if some vote leaves a leaf out
 */
public record Quorum(
        Phase phase,
        Bundle bundle,
        List<SignedVote> votes,
        int size,
        @Nullable Votes common) {
    /** The longest set of leaves, a signature, and a path in the largest envelope. */
    private static final int MOST_VOTE_BYTES = 720;

    public Quorum(Phase phase, Bundle bundle, List<SignedVote> votes, int size) {
        this(phase, bundle, votes, size, supportAll(votes) ? choose(votes, size, 0) : null);
    }

    private static boolean supportAll(List<SignedVote> votes) {
        for (SignedVote vote : votes) {
            if (!vote.leaves().equals(LeafSet.ALL)) {
                return false;
            }
        }
        return true;
    }

    /** The proof for a leaf that at least {@code size} of the voters support. */
    public QuorumProof proofOf(int index) {
        Votes chosen = common != null ? common : choose(votes, size, index);
        return new QuorumProof(phase, bundle.leaf(index), bundle.pathOf(index), chosen);
    }

    /** Like {@link #proofOf}, for those who hold on to it: it keeps alive only what the proofs need. */
    public IntFunction<QuorumProof> proofs() {
        return common == null ? this::proofOf : proofs(phase, bundle, common);
    }

    /** About the most that it takes in the journal. */
    public long roughSizeBytes() {
        return (long) bundle.size() * Leaf.BYTES + (long) votes.size() * MOST_VOTE_BYTES;
    }

    /** Without the votes that none of these leaves' proofs uses. A liar can vote on a bundle's leaves one at a time (P9). */
    public Quorum cutTo(BitSet indexes) {
        if (common != null) {
            return this;
        }
        Set<SignedVote> used = Collections.newSetFromMap(new IdentityHashMap<>());
        indexes.stream().forEach(index -> used.addAll(pick(votes, size, index)));
        return new Quorum(phase, bundle, votes.stream().filter(used::contains).toList(), size);
    }

    private static IntFunction<QuorumProof> proofs(Phase phase, Bundle bundle, Votes votes) {
        return index -> new QuorumProof(phase, bundle.leaf(index), bundle.pathOf(index), votes);
    }

    private static Votes choose(List<SignedVote> votes, int size, int index) {
        return Votes.of(pick(votes, size, index));
    }

    /** The first vote of each member that supports the leaf, up to so many. */
    public static List<SignedVote> pick(List<SignedVote> votes, int size, int index) {
        var chosen = new ArrayList<SignedVote>(size);
        int signers = 0;
        for (SignedVote vote : votes) {
            if (chosen.size() < size && vote.leaves().contains(index) && (signers & (1 << vote.signer())) == 0) {
                signers |= 1 << vote.signer();
                chosen.add(vote);
            }
        }
        return chosen;
    }
}
