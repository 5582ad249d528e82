package org.tallystick.consensus.message;

import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.wire.SignedStanding;

/** Answers a {@link StandingQuery}. */
public record StandingReply(Digest challenge, SignedStanding answer) implements PeerMessage {
    static final int TYPE = 41;

    static StandingReply readBody(ByteReader in) {
        return new StandingReply(Digest.read(in), SignedStanding.read(in));
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(TYPE).put(challenge).put(answer);
    }
}
