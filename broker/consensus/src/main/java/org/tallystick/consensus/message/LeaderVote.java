package org.tallystick.consensus.message;

import static org.tallystick.ledger.codec.MalformedException.require;

import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.proof.QuorumProof;

/** A leader's own vote for a batch that got nowhere. A peer to whom it said otherwise holds the other half of the evidence. */
public record LeaderVote(QuorumProof vote) implements PeerMessage {
    static final int TYPE = 15;

    public LeaderVote {
        require(vote.votes().size() == 1 && vote.anchor() == null, "a leader's vote comes with others");
    }

    static LeaderVote readBody(ByteReader in) {
        return new LeaderVote(QuorumProof.read(in));
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(TYPE).put(vote);
    }
}
