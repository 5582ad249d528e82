package org.tallystick.simulator.lie;

import java.util.ArrayList;
import java.util.List;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.crypto.Signature;
import org.tallystick.ledger.proof.Bundle;
import org.tallystick.ledger.proof.LeafSet;
import org.tallystick.ledger.proof.Phase;

/** A voter's lies. */
final class VoteLies implements LieFamily {
    private final Liar liar;
    private final Conspiracy gang;

    VoteLies(Liar liar) {
        this.liar = liar;
        this.gang = liar.gang;
    }

    void castAll(Bundle bundle) {
        var votes = new ArrayList<Statement>();
        for (Phase phase : Phase.values()) {
            votes.add(new Statement.Vote(phase, bundle.id(), LeafSet.ALL));
        }
        Envelope envelope = liar.invent(votes);
        liar.peers().forEach(peer -> say(peer, envelope).forEach(message -> liar.send(peer, message)));
    }

    @Override
    public List<PeerMessage> hear(int peer, PeerMessage message) {
        if (message instanceof Proposal proposal && liar.tells(Lie.VOTES_FOR_EVERYTHING)) {
            gang.back(proposal.bundle());
        }
        return List.of(message);
    }

    @Override
    public List<PeerMessage> say(int peer, PeerMessage message) {
        if (message instanceof Proposal proposal && liar.tells(Lie.VOTES_FOR_EVERYTHING)) {
            gang.back(proposal.bundle());
        }
        if (!(message instanceof Envelope envelope)) {
            return List.of(message);
        }
        List<Statement> kept = envelope.statements().stream()
                .filter(statement -> !(statement instanceof Statement.Vote vote && withholds(peer, vote)))
                .toList();
        if (kept.isEmpty()) {
            return List.of();
        }
        Envelope said = kept.size() == envelope.statements().size() ? envelope : liar.sign(kept);
        if (gang.isVictim(peer) && liar.tells(Lie.FORGED_SIGNATURE)) {
            liar.sendBytes(peer, misSigned(said));
            return List.of();
        }
        if (gang.isVictim(peer) && liar.tells(Lie.VOTE_REPEATED)) {
            var twice = new ArrayList<>(kept);
            twice.addAll(kept.subList(1, kept.size()));
            return List.of(said, liar.sign(twice));
        }
        return List.of(said);
    }

    private boolean withholds(int peer, Statement.Vote vote) {
        if (vote.phase() == Phase.ATTEST && liar.always(Lie.ATTEST_WITHHELD)) {
            return liar.told(Lie.ATTEST_WITHHELD);
        }
        return gang.isVictim(peer) && liar.tells(Lie.VOTE_WITHHELD);
    }

    /** Spoils the signature, which ends the envelope, or names another signer, which follows its type. */
    private byte[] misSigned(Envelope envelope) {
        byte[] bytes = envelope.encode();
        if (gang.dice.nextBoolean()) {
            bytes[bytes.length - Signature.BYTES] ^= 1;
        } else {
            bytes[1] = gang.dice.oneOf(liar.peers()).byteValue();
        }
        return bytes;
    }
}
