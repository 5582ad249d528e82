package org.tallystick.faults.lies;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.proof.Bundle;
import org.tallystick.ledger.proof.BundleId;
import org.tallystick.ledger.proof.LeafSet;
import org.tallystick.ledger.proof.Phase;

/** A voter's lies. */
final class VoteLies extends LieFamily {

    private final Set<BundleId> backed = Collections.newSetFromMap(recent(8192));

    VoteLies(Liar liar) {
        super(liar);
    }

    void castAll(Bundle bundle) {
        if (!backed.add(bundle.id())) {
            return;
        }
        Envelope envelope = liar.invent(allVotesFor(bundle.id()));
        liar.peers().forEach(peer -> say(peer, envelope).forEach(message -> liar.sendThroughAdded(peer, message)));
    }

    private static List<Statement> allVotesFor(BundleId bundle) {
        return Stream.of(Phase.values())
                .<Statement>map(phase -> new Statement.Vote(phase, bundle, LeafSet.ALL))
                .toList();
    }

    @Override
    public List<PeerMessage> hear(int peer, PeerMessage message) {
        if (message instanceof Proposal proposal && liar.always(Lie.VOTES_FOR_A_RIVAL)) {
            try {
                known.add(liar.rivals.of(proposal));
            } catch (MalformedException _) {
                // An accomplice has proposed an extreme date, and there is none later to give a rival.
            }
        }
        if (message instanceof Proposal proposal && liar.tells(Lie.VOTES_FOR_EVERYTHING)) {
            liar.back(proposal.bundle());
        }
        return List.of(message);
    }

    @Override
    public List<PeerMessage> say(int peer, PeerMessage message) {
        if (message instanceof Proposal proposal && liar.tells(Lie.VOTES_FOR_EVERYTHING)) {
            liar.back(proposal.bundle());
        }
        if (!(message instanceof Envelope envelope)) {
            return List.of(message);
        }
        if (liar.always(Lie.ENVELOPES_WITHHELD) && liar.told(Lie.ENVELOPES_WITHHELD)) {
            return List.of();
        }
        List<Statement> kept = withRivals(peer, envelope.statements()).stream()
                .filter(statement -> !(statement instanceof Statement.Vote vote && withholds(peer, vote)))
                .toList();
        if (kept.isEmpty()) {
            return List.of();
        }
        Envelope said = kept.equals(envelope.statements()) ? envelope : liar.sign(kept);

        if (host.isVictim(peer) && liar.tells(Lie.VOTE_REPEATED)) {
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
        return host.isVictim(peer) && liar.tells(Lie.VOTE_WITHHELD);
    }

    /** Those who hear a rival get all three votes for it in place of the PREPARE, and no vote for the truth. */
    private List<Statement> withRivals(int peer, List<Statement> statements) {
        if (!liar.always(Lie.VOTES_FOR_A_RIVAL)) {
            return statements;
        }
        var told = new ArrayList<Statement>();
        for (Statement statement : statements) {
            Rivals.Story story = statement instanceof Statement.Vote vote ? liar.rivals.about(vote.bundle()) : null;
            if (story == null || !host.hearsRival(peer, story.timeMillis())) {
                told.add(statement);
            } else if (((Statement.Vote) statement).phase() == Phase.PREPARE) {
                told.addAll(allVotesFor(story.rival()));
            }
        }
        if (!told.equals(statements)) {
            liar.told(Lie.VOTES_FOR_A_RIVAL);
        }
        return told.subList(0, Math.min(told.size(), Envelope.MAX_STATEMENTS));
    }
}
