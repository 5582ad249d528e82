package org.tallystick.consensus.recovery;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.durable.EnvelopeSigner;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.proof.Bundle;
import org.tallystick.ledger.proof.CertifiedHeader;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.proof.SignedVote;
import org.tallystick.ledger.proof.Verifier;
import org.tallystick.ledger.roster.Generation;
import org.tallystick.ledger.roster.Seat;

/**
 * Certifies anew the intact batches at the start of a damaged block, since a log must end in a certificate (P1). The supplier that holds
 * them states a request, the others answer with their votes, and it then supplies again. Make one for each supply.
 */
public final class Reattestation {
    /**
     * @param batch proves the last intact batch by the certificate of a later one
     * @param earlier a certificate below it. View 0 needs none
     */
    public record AttestRequest(
            CertifiedHeader batch, @Nullable QuorumProof earlier) implements Encodable {
        Leaf leaf() {
            BatchHeader header = batch.header();
            return new Leaf(header.partition(), batch.view(), header.height(), header.hash());
        }

        public static AttestRequest read(ByteReader in) {
            return new AttestRequest(CertifiedHeader.read(in), in.optional(QuorumProof::read));
        }

        @Override
        public void write(ByteWriter out) {
            out.put(batch).optional(earlier);
        }
    }

    private final Seat seat;
    private final EnvelopeSigner signer;
    private final Verifier verifier;
    private final List<AttestRequest> ownRequests = new ArrayList<>();

    /** By signer. */
    private final Map<Leaf, Map<Integer, SignedVote>> votes = new LinkedHashMap<>();

    private final Map<Leaf, QuorumProof> ownVotes = new LinkedHashMap<>();

    public Reattestation(Seat seat, EnvelopeSigner signer) {
        this.seat = seat;
        this.signer = signer;
        verifier = RecoveryPlanner.verifierFor(seat.roster(), seat.groupId());
    }

    /**
     * Votes for the batch if one view has certificates on both sides of it. That view's leader has then proposed this very leaf, and a
     * quorum has committed it, so the new certificate is one that the group could have made at the time.
     *
     * <p>No other view would be safe. A later one than the true could outrank a certificate of a higher batch, which a plan would then
     * lose (P1). With an earlier one, the batch could pass for an ancestor of an abandoned lock (P2).
     */
    public void addRequest(AttestRequest request) {
        Leaf leaf = request.leaf();
        if (!ownVotes.containsKey(leaf) && isProven(request) && votersOn(leaf).hasSeat(seat.member())) {
            QuorumProof vote = proofOf(leaf, List.of(signer.attestAgain(new Bundle(List.of(leaf)).id())));
            ownVotes.put(leaf, vote);
            addVote(vote);
        }
    }

    /** Thieves of retired keys can name any view for a true batch, so keys in use must vouch for both. */
    private boolean isProven(AttestRequest request) {
        Leaf leaf = request.leaf();
        QuorumProof earlier = request.earlier;
        try {
            verifier.verify(request.batch);
            return request.batch.header().group() == seat.groupId()
                    && provesItsView(request.batch.certificate())
                    && (leaf.view() == 0
                            || (earlier != null
                                    && earlier.leaf().partition() == leaf.partition()
                                    && earlier.leaf().view() == leaf.view()
                                    && earlier.leaf().height() < leaf.height()
                                    && provesItsView(earlier)));
        } catch (InvalidProofException e) {
            return false;
        }
    }

    private boolean provesItsView(QuorumProof certificate) throws InvalidProofException {
        verifier.verifyQuorum(seat.groupId(), certificate);
        return certificate.phase() == Phase.ATTEST
                && NodeReport.Claim.hasAnHonestVote(certificate, verifier, seat.groupId());
    }

    /** Takes a proof that has one vote. A false one is passed over, so that a liar cannot spoil the certificate. */
    public void addVote(QuorumProof shown) {
        QuorumProof vote = proofOf(shown.leaf(), shown.votes());
        try {
            if (vote.votes().size() == 1
                    && votersOn(vote.leaf()).hasSeat(vote.votes().getFirst().signer())
                    && verifier.verifyVote(seat.groupId(), vote, 0).isCurrent()) {
                SignedVote signed = vote.votes().getFirst();
                votes.computeIfAbsent(vote.leaf(), _ -> new TreeMap<>()).put(signed.signer(), signed);
            }
        } catch (InvalidProofException e) {
            // The others' votes may do.
        }
    }

    /** Empty until a quorum has voted. Meanwhile the request is among {@link #ownRequests}, if anybody can grant it. */
    Optional<QuorumProof> certify(AttestRequest request) {
        addRequest(request);
        Leaf leaf = request.leaf();
        Collection<SignedVote> given = votes.getOrDefault(leaf, Map.of()).values();
        Generation voters = votersOn(leaf);
        if (given.size() >= voters.quorum()) {
            return Optional.of(proofOf(
                    leaf,
                    given.stream()
                            .limit(Math.max(voters.quorum(), seat.quorum()))
                            .toList()));
        } else if (isProven(request) && seat.seats().filter(voters::hasSeat).count() >= voters.quorum()) {
            ownRequests.add(request);
        }
        return Optional.empty();
    }

    private Generation votersOn(Leaf leaf) {
        return Objects.requireNonNullElse(seat.roster().seatHistory().generationOfView(leaf.view()), seat.generation());
    }

    public List<AttestRequest> ownRequests() {
        return List.copyOf(ownRequests);
    }

    public List<QuorumProof> ownVotes() {
        return List.copyOf(ownVotes.values());
    }

    private static QuorumProof proofOf(Leaf leaf, List<SignedVote> votes) {
        return new QuorumProof(Phase.ATTEST, leaf, new Bundle(List.of(leaf)).pathOf(0), votes);
    }
}
