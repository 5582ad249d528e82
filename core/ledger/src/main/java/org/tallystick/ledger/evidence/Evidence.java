package org.tallystick.ledger.evidence;

import static org.tallystick.ledger.codec.MalformedException.require;
import static org.tallystick.ledger.proof.InvalidProofException.check;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.proof.SignedVote;
import org.tallystick.ledger.proof.Verifier;
import org.tallystick.ledger.roster.KeyPeriod;
import org.tallystick.ledger.roster.LeaderSchedule;

/**
 * The claim that the same members voted for two leaves that conflict. It holds hashes and signatures, and nothing of any
 * message. It proves nothing until it is {@linkplain #verify verified}.
 *
 * @param link if the leaves are at different heights, the headers from just above the first up to the second
 */
public record Evidence(int group, QuorumProof first, QuorumProof second, List<BatchHeader> link) implements Encodable {
    public Evidence {
        link = List.copyOf(link);
        require(first.anchor() == null && second.anchor() == null, "evidence has an anchor");
    }

    /** The case against all who provably signed both, if the two conflict. It checks no signature unless they do. */
    public static Optional<ProvenOffence> between(Verifier verifier, int group, LeafVotes one, LeafVotes other) {
        LeafVotes lower = one.leaf().height() <= other.leaf().height() ? one : other;
        LeafVotes upper = one.leaf().height() <= other.leaf().height() ? other : one;
        List<BatchHeader> link = upper.headersAbove(lower.leaf().height());
        Offence offence = new Evidence(group, lower.votes(), upper.votes(), link).conflict();
        if (offence == null) {
            return Optional.empty();
        }
        var firsts = new ArrayList<SignedVote>();
        var seconds = new ArrayList<SignedVote>();
        var culprits = new ArrayList<ProvenOffence.Culprit>();
        for (int member = 0; member < verifier.roster().members().size(); member++) {
            SignedVote first = lower.voteOf(member);
            SignedVote second = upper.voteOf(member);
            if (first != null && second != null) {
                new Evidence(group, lower.withOnly(List.of(first)), upper.withOnly(List.of(second)), link)
                        .ifValid(verifier)
                        .ifPresent(alone -> {
                            firsts.add(first);
                            seconds.add(second);
                            culprits.addAll(alone.culprits());
                        });
            }
        }
        var evidence = new Evidence(group, lower.withOnly(firsts), upper.withOnly(seconds), link);
        return culprits.isEmpty() ? Optional.empty() : Optional.of(new ProvenOffence(evidence, offence, culprits));
    }

    private Optional<ProvenOffence> ifValid(Verifier verifier) {
        try {
            return Optional.of(verify(verifier));
        } catch (InvalidProofException e) {
            return Optional.empty();
        }
    }

    public ProvenOffence verify(Verifier verifier) throws InvalidProofException {
        Offence offence = conflict();
        if (offence == null) {
            throw new InvalidProofException("the two votes do not conflict");
        }
        check(
                !first.votes().isEmpty()
                        && first.votes().size() == second.votes().size(),
                "the two lists of signers differ");
        var culprits = new ArrayList<ProvenOffence.Culprit>();
        int previous = -1;
        for (int i = 0; i < first.votes().size(); i++) {
            int signer = first.votes().get(i).signer();
            check(signer == second.votes().get(i).signer(), "the two lists of signers differ");
            check(signer > previous, "the signers are not in order");
            // Anybody else may have been shown one batch by the leader, and then the commitment of another by a quorum.
            check(
                    offence != Offence.TWO_PROPOSALS || signer == verifier.leaderOf(group, first.leaf()),
                    "an honest follower may sign both votes");
            culprits.add(culpritAt(i, verifier));
            previous = signer;
        }
        return new ProvenOffence(this, offence, culprits);
    }

    private ProvenOffence.Culprit culpritAt(int index, Verifier verifier) throws InvalidProofException {
        KeyPeriod key = verifier.verifyVote(group, first, index);
        // A node with a new key may have a new disk, or a new owner, and knows nothing of what the old one signed.
        check(key.equals(verifier.verifyVote(group, second, index)), "the two votes are under different keys");
        int member = first.votes().get(index).signer();
        return new ProvenOffence.Culprit(member, verifier.ownerOf(group, key, member), key.from(), !key.isCurrent());
    }

    /** How the leaves and phases conflict, whoever signed them. Null if they do not. */
    private @Nullable Offence conflict() {
        Leaf one = first.leaf();
        Leaf other = second.leaf();
        // A recovery can give up attested batches, and honest members then attest others at the same heights.
        if (one.partition() != other.partition()
                || LeaderSchedule.recoveryOf(one.view()) != LeaderSchedule.recoveryOf(other.view())) {
            return null;
        }
        boolean areRivals = link.isEmpty()
                && one.height() == other.height()
                && !one.batchHash().equals(other.batchHash());
        if (first.phase() == Phase.ATTEST && second.phase() == Phase.ATTEST) {
            return areRivals || linkLeavesTheFirstOut() ? Offence.FORK : null;
        }
        if (!areRivals || one.view() != other.view()) {
            return null;
        }
        return first.phase() == Phase.ATTEST || second.phase() == Phase.ATTEST
                ? Offence.TWO_PROPOSALS
                : Offence.DOUBLE_VOTE;
    }

    /** An attestation covers its batch's ancestors, so forks need not have been signed at one height. */
    private boolean linkLeavesTheFirstOut() {
        if (link.isEmpty()
                || link.get(0).height() != first.leaf().height() + 1
                || link.get(0).parent().equals(first.leaf().batchHash())) {
            return false;
        }
        ChainHead head = ChainHead.at(link.get(0));
        for (BatchHeader next : link.subList(1, link.size())) {
            if (!head.isFollowedBy(next)) {
                return false;
            }
            head = ChainHead.at(next);
        }
        Leaf last = second.leaf();
        return head.hash().equals(last.batchHash())
                && head.height() == last.height()
                && head.partition() == last.partition();
    }

    public static Evidence read(ByteReader in) {
        return new Evidence(
                in.u16(),
                QuorumProof.read(in),
                QuorumProof.read(in),
                in.list(Limits.MAX_RANGE_BATCHES, BatchHeader::read));
    }

    @Override
    public void write(ByteWriter out) {
        out.u16(group).put(first).put(second).list(link);
    }
}
