package org.tallystick.consensus.message;

import java.util.List;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.proof.BundleId;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.SignedVote;

/** The quorums that a leader has gathered for its bundles. */
public record Collected(List<Entry> quorums) implements PeerMessage {
    static final int TYPE = 13;

    public record Entry(Phase phase, BundleId bundle, List<SignedVote> votes) implements Encodable {
        static Entry read(ByteReader in) {
            return new Entry(
                    in.oneOf(Phase.values()), BundleId.read(in), in.list(Envelope.MAX_STATEMENTS, SignedVote::read));
        }

        @Override
        public void write(ByteWriter out) {
            out.u8(phase.ordinal()).put(bundle).list(votes);
        }
    }

    @Override
    public Lane lane() {
        return Lane.VOTES;
    }

    static Collected readBody(ByteReader in) {
        return new Collected(in.list(Envelope.MAX_STATEMENTS, Entry::read));
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(TYPE).list(quorums);
    }
}
