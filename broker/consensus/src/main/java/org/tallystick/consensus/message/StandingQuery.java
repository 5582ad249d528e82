package org.tallystick.consensus.message;

import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.crypto.Digest;

/** Asks a peer to sign its standing, for the sender's clients. Answered by a {@link StandingReply}. */
public record StandingQuery(Digest challenge) implements PeerMessage {
    static final int TYPE = 40;

    static StandingQuery readBody(ByteReader in) {
        return new StandingQuery(Digest.read(in));
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(TYPE).put(challenge);
    }
}
