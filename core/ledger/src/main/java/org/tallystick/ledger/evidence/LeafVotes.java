package org.tallystick.ledger.evidence;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.proof.SignedVote;

/**
 * Votes for one leaf, however few, that may turn out to be half of some {@link Evidence}.
 *
 * @param headers those that lead up to the leaf's and end with it, as far as they are at hand. There may be none.
 */
public record LeafVotes(QuorumProof votes, List<BatchHeader> headers) {
    public LeafVotes {
        votes = votes.bare();
    }

    public static LeafVotes of(QuorumProof votes) {
        return new LeafVotes(votes, List.of());
    }

    public static LeafVotes of(CertifiedRange range) {
        return new LeafVotes(
                range.certificate(), range.batches().stream().map(Batch::header).toList());
    }

    public Leaf leaf() {
        return votes.leaf();
    }

    List<BatchHeader> headersAbove(long height) {
        return headers.stream().filter(header -> header.height() > height).toList();
    }

    /** Null if the member has no vote here that covers the leaf. */
    @Nullable
    SignedVote voteOf(int member) {
        for (SignedVote vote : votes.votes()) {
            if (vote.signer() == member && vote.leaves().contains(votes.path().index())) {
                return vote;
            }
        }
        return null;
    }

    QuorumProof withOnly(List<SignedVote> some) {
        return new QuorumProof(votes.phase(), votes.leaf(), votes.path(), some);
    }
}
