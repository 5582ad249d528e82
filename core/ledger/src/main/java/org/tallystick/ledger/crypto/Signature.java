package org.tallystick.ledger.crypto;

import org.tallystick.ledger.codec.ByteReader;

/** An Ed25519 signature. */
public final class Signature extends FixedBytes {
    public static final int BYTES = 64;

    public Signature(byte[] bytes) {
        super(bytes, BYTES);
    }

    private Signature(ByteReader in) {
        super(in, BYTES);
    }

    public static Signature read(ByteReader in) {
        return new Signature(in);
    }
}
