package org.tallystick.ledger.proof;

import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;

/** The three votes on a leaf. A replica casts each only once what it claims is on its disk. */
public enum Phase {
    /** "I hold this batch and its ancestors, and I back no rival in this view." */
    PREPARE,
    /** "I saw a quorum prepare it, and will tell the next leader so." */
    COMMIT,
    /** "It is committed for good." A quorum of these is a certificate. */
    ATTEST;

    private static final Phase[] ALL = values();

    public static Phase read(ByteReader in) {
        return in.oneOf(ALL);
    }

    /** A vote as a statement in an envelope. The phase is the statement's type byte. */
    public Encodable statement(BundleId bundle, LeafSet leaves) {
        return out -> writeStatement(bundle, leaves, out);
    }

    public void writeStatement(BundleId bundle, LeafSet leaves, ByteWriter out) {
        bundle.write(out.u8(ordinal()));
        leaves.write(out);
    }
}
