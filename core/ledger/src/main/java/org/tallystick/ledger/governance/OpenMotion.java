package org.tallystick.ledger.governance;

import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.Signature;
import org.tallystick.ledger.crypto.SigningKey;

/** A record of the governance log that opens a motion. The signature is that of the proposer's own approval. */
public record OpenMotion(Motion motion, Signature signature) implements Encodable {
    static final int TYPE = 3;

    public static OpenMotion sign(Digest exchange, SigningKey authority, Motion motion) {
        return new OpenMotion(
                motion,
                MotionVote.sign(exchange, authority, motion.digest(), motion.proposer(), true)
                        .signature());
    }

    public MotionVote approval() {
        return new MotionVote(motion.digest(), motion.proposer(), true, signature);
    }

    public static OpenMotion read(ByteReader in) {
        MalformedException.require(in.u8() == TYPE, "unknown governance command");
        return new OpenMotion(Motion.read(in), Signature.read(in));
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(TYPE).put(motion).put(signature);
    }
}
