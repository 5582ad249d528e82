package org.tallystick.ledger.governance;

import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.Signature;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.roster.Group;

/** A record of the governance log that opens a motion. The signature is that of the proposer's own approval. */
public record OpenMotion(Motion motion, Signature signature) implements Encodable {
    static final int TYPE = 3;

    /** It leaves room for the approvals of the largest group, at about 100 bytes each. */
    private static final int MAX_SEAT_CHANGE_BYTES = Enactment.MAX_BYTES - 128 * Group.MAX_SIZE;

    public static OpenMotion sign(Digest exchange, SigningKey authority, Motion motion) {
        return new OpenMotion(
                motion,
                MotionVote.sign(exchange, authority, motion.digest(), motion.proposer(), true)
                        .signature());
    }

    public MotionVote approval() {
        return new MotionVote(motion.digest(), motion.proposer(), true, signature);
    }

    /** True for a proposal to change a seat whose {@link Enactment} would fit in the log with every member's approval. */
    public static boolean isSeatChange(byte[] record) {
        if (record.length == 0 || record[0] != TYPE || record.length > MAX_SEAT_CHANGE_BYTES) {
            return false;
        }
        try {
            return ByteReader.decode(record, OpenMotion::read).motion.changes().get(0) instanceof ChangeSeat;
        } catch (MalformedException e) {
            return false;
        }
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
