package org.tallystick.faults.lies;

import java.util.ArrayList;
import java.util.List;
import org.tallystick.consensus.message.BadSignature;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Relay;
import org.tallystick.ledger.log.Authenticator;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.Submission;

/** Attacks on the rule that a tag may stand in for a signature. */
final class TagLies extends LieFamily {
    private static final int RELAYS_PER_VOLLEY = 8;

    TagLies(Liar liar) {
        super(liar);
    }

    @Override
    public List<PeerMessage> say(int peer, PeerMessage message) {
        if (message instanceof Relay relay && liar.tells(Lie.TAGS_STRIPPED)) {
            List<Submission> bare = relay.submissions().stream()
                    .map(real ->
                            new Submission(real.slice(), real.authenticator().withoutTags()))
                    .toList();
            return List.of(new Relay(bare, relay.isLate()));
        }
        if (message instanceof Proposal proposal && liar.tells(Lie.TAGS_STRIPPED)) {
            return List.of(new Proposal(
                    proposal.entries().stream().map(TagLies::withoutTags).toList()));
        }
        return List.of(message);
    }

    private static Proposal.Entry withoutTags(Proposal.Entry entry) {
        List<Authenticator> bare =
                entry.authenticators().stream().map(Authenticator::withoutTags).toList();
        return new Proposal.Entry(entry.view(), entry.batch(), bare);
    }

    @Override
    void improvise() {
        Submission real = liar.sample();
        if (real == null) {
            return;
        }
        if (liar.tells(Lie.FALSE_DOUBT)) {
            Slice slice = dice.nextBoolean() ? real.slice() : forger.altered(real.slice());
            liar.broadcast(BadSignature.of(slice, real.authenticator()));
        }
        if (liar.tells(Lie.BAD_SIGNATURES_RELAYED)) {
            for (int i = 0; i < RELAYS_PER_VOLLEY; i++) {
                relayBadSignatures(real);
            }
        }
    }

    /** One slice is forged in an honest app's name. The other is an accomplice's, with a good tag for the receiver alone. */
    private void relayBadSignatures(Submission real) {
        int peer = dice.oneOf(liar.peers());
        var slices = new ArrayList<Submission>();
        slices.add(host.rogueApp().unsigned(real.header().partition(), member -> member == peer));
        slices.add(new Submission(forger.altered(real.slice()), real.authenticator()));
        liar.send(peer, new Relay(slices, dice.chance(0.2)));
    }
}
