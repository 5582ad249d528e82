package org.tallystick.consensus.durable;

import java.nio.ByteBuffer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.proof.Anchor;
import org.tallystick.ledger.proof.CertifiedHeader;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.roster.Roster;

/**
 * Adds an {@link Anchor} to each stored certificate that may have too few keys left in use to stand alone. It does nothing
 * until more than f nodes of the group have had new keys, or a member has come or left. It may wait for the disk.
 */
public final class Anchors {
    private final History history;
    private final Supplier<Roster> rosters;

    public Anchors(History history, Supplier<Roster> rosters) {
        this.history = history;
        this.rosters = rosters;
    }

    public CertifiedRange addTo(CertifiedRange range) {
        Anchor anchor = anchorFor(range.last().header(), range.certificate());
        return anchor == null
                ? range
                : new CertifiedRange(range.batches(), range.certificate().with(anchor));
    }

    public CertifiedHeader addTo(CertifiedHeader proof) {
        Anchor anchor = anchorFor(proof.chain().getLast(), proof.certificate());
        return anchor == null
                ? proof
                : new CertifiedHeader(proof.chain(), proof.certificate().with(anchor));
    }

    public EncodedRange addTo(EncodedRange range) {
        Roster roster = rosters.get();
        if (allStandAloneSince(0, roster)) {
            return range;
        }
        QuorumProof certificate = ByteReader.decode(range.certificate(), QuorumProof::read);
        Anchor anchor = anchorFor(range.first(), certificate);
        return anchor == null
                ? range
                : new EncodedRange(
                        range.batches(),
                        ByteBuffer.wrap(certificate.with(anchor).encode()));
    }

    /**
     * Null if none is needed, or if no checkpoint can be one yet.
     *
     * @param header that of the certified batch, or of an earlier one
     */
    private @Nullable Anchor anchorFor(BatchHeader header, QuorumProof certificate) {
        Roster roster = rosters.get();
        int maxFaulty = roster.group(0).maxFaulty();
        if (allStandAloneSince(header.epoch(), roster) || surelyInUse(roster, header, certificate) > maxFaulty) {
            return null;
        }
        long height = certificate.leaf().height();
        return history.ownCheckpoint(header.partition())
                .filter(latest -> height <= latest.checkpoint().here().height())
                .filter(latest -> mayAnchor(latest.batch().certificate(), certificate))
                .flatMap(latest -> history.proveHistory(
                                header.partition(),
                                height,
                                latest.checkpoint().here().height())
                        .filter(path -> path.rootFrom(certificate.leaf().batchHash())
                                .equals(latest.checkpoint().here().historyRoot()))
                        .map(path -> new Anchor(path, latest)))
                .orElse(null);
    }

    /** A certificate has the quorum of its batch's epoch or a later one, and each epoch since has retired at most one of its keys. */
    private static boolean allStandAloneSince(int epoch, Roster roster) {
        int quorum = roster.seatHistory().generationIn(epoch).quorum();
        return quorum - (roster.epoch() - epoch) > roster.generation().maxFaulty();
    }

    /**
     * A liar may have handed this node either certificate: one with a view that thieves have named, or a trim point's with an anchor of its
     * own. Without an anchor the proof is merely too old, whereas with a false one the node would pass for a liar.
     */
    private static boolean mayAnchor(QuorumProof ofCheckpoint, QuorumProof certificate) {
        return ofCheckpoint.anchor() == null
                && certificate.leaf().view() <= ofCheckpoint.leaf().view();
    }

    /** Without checking a signature: a node that has had one key since the batch's epoch has signed with that. */
    private static long surelyInUse(Roster roster, BatchHeader header, QuorumProof certificate) {
        return certificate.votes().stream()
                .filter(vote -> roster.keyEpoch(header.group(), vote.signer()) <= header.epoch())
                .count();
    }
}
